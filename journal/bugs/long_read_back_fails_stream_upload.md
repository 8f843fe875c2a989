# A long read-back failed `send -`

**Found by** an independent test of the core. A server restarts during a stream whose prefix takes over 61 s to read, about 6 GB at 100 MB/s. `send` exited with 75 after its last
byte, and standard input cannot be sent again. Nothing was lost: the version completed when the read-back ended. Release 0.2.0 exits with 0 after 27 s.

**Cause.** Since [the read-back covers every byte](long_read_back_confirms_damage.md), it can outlast the truck's deadline. It starts with the Seal, and the committed offset does not rise meanwhile.

**Fix.** A read-back that lasts over 250 ms reports its offset. The replica sends `CheckProgress` to each subscribed entry server, also to one whose
writer waits behind the read-back. The entry server sends `Checked` when the offset of a quorum rises, and each new maximum restarts the truck's deadline.
A blocked disk, a single replica and a repeated read-back therefore still time out. The script's `send` exits with 0 after 75 s, with one server and with three.

**Rejected.** A limit on the read-back restores the earlier bug. A longer deadline only moves the threshold. A read-back from the resume on does
not help a stream that ends at once. The first analysis also rejected progress messages as weakening P5; but they arrive only over a working path, and at most once for each byte.

**Cost.** Two new messages, which 0.2.0 skips, so its trucks and servers still time out. So does a truck whose server restarts again more than 61 s into the read-back.

**Tests.** `SlowReadBackTest.AWriterLearnsTheProgressOfAReadBackThatTheQuorumNeeds` and `ClientTest.WaitsForALongReadBackButNotForItsRepetition`.
