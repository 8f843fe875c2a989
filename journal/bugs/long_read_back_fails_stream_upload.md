# Open: a long read-back fails `send -`

**Found by** an independent test of the core: core/long_read_back_fails_stream_upload.py. A server restarts during a stream whose prefix takes over 61 s to read, about 6 GB at 100 MB/s. `send` exits with 75 after its last
byte, and standard input cannot be sent again. Nothing is lost: the version completes when the read-back ends, and `get` returns it. Release 0.2.0 exits with 0 after 27 s.

**Cause.** Since [the read-back covers every byte](long_read_back_confirms_damage.md), it can outlast the truck's deadline. It starts with the Seal (`start_next_step` in store.cc), and the committed offset does not rise meanwhile.

**Not fixed.** These designs were examined by reading; none was built.

- A limit on the read-back restores the earlier bug, in which a damaged file was reported as saved. A false failure is the lesser harm.
- A longer deadline, or progress messages that extend it, would weaken P5: 61 s without a higher committed offset, whatever the cause. They also need a change of the protocol and of the trucks.
- A read-back in the background, from the resume on, would help a stream that continues for long enough, but not the script's, which ends at once. `unchecked_size` lasts only while the upload is active, so each
  reconnection would read the prefix again, in competition with commits. It needs a checked size that outlives the writer, a rate limit, and a rule for repairs during the read. This is the most promising design.

**Until then** docs/storage.md tells the sender of a stream to look for the version with `haul list`.
