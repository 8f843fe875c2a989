# A request trusted the offset of an erased log

**Found by:** independent test of operations

**How it showed:** After `erase --before`, at an RTT of 0.7 s, `request --wait` exited 0 for a log of which the server had no byte.

**Cause:** The request ended by the offset from before the erasure, before the server had answered the new Open.

**Fix:** As [after a restore](request_trusts_offset_from_before_restore.md): a request goes by the offset that a server has confirmed since
the upload was last opened, and reopens the idle logs that it matches.

**Cost:** One Open per matched idle log and request list. A request uploads an erased log again while the truck still has it.

**Test:** `LongRttRequestedLogTest.RequestIgnoresACommitFromBeforeAnErasure` in `src/truck/agent/io/remote_control_test.cc`, which fails if the
request goes by the highest committed offset.
