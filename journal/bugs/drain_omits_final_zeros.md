# A drain omitted the final zeros of a log

**Found by:** an independent test of the clients

**How it showed:** `drain` exited with 0 while a server had 5 of the 8,197 bytes of a binary log.

**Cause:** 4 KiB of final zeros counted as a preallocation until the end of the generation, and were withheld.

**Fix:** A drain takes them for written bytes, unless they exceed 1 MiB, include a hole, or a write has continued the log without changing its size. Without such a write, the guess also ends when the log no longer ends with zeros.

**Rejected:** Saving all zeros at a drain: every later line of a preallocated log would be an update, which waits for its end. The first form had no bound, and failed for a mapped log.

**Cost:** That happens to an idle log with up to 1 MiB of preallocated zeros.

**Open:** More than 1 MiB of appended final zeros still waits for later bytes, or for the end of the generation (`test_drain_saves_many_final_zeros`, an expected failure).
[No observation tells them from a preallocation](drain_after_restart_saves_preallocated_zeros.md). Failing the drain instead would keep every truck with such a logger from powering off.

**Test:** `FollowTest.DrainSavesAppendedZerosButNotPreallocatedOnes` and `test_drain_saves_the_final_zeros_of_an_appended_log`.
