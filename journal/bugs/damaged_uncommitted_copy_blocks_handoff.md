# The damaged only copy of uncommitted bytes blocked a handoff

**Found by** a sweep of new seeds, `haul stress cluster --seed 91001163`.

**How it showed.** A drain did not finish. The new replicas reported that no copy of one upload could be read.

**Cause.** One replica had stored bytes while the other two were down, so they were never committed, and then a bit flipped in them. A
handoff gave up on damaged bytes only once two replicas had stored them, which could no longer happen.

**Fix.** If every source has answered, and each has either no copy or a damaged one, the handoff needs only the version's state on a
quorum. It waits as before for a silent source, a read error or a fork.

**Rejected.** Letting the simulation's audit replace the disk: that would have hidden the stall.

**Cost.** None. A `get` of that version still waits for the damaged disk.

**Test.** `HandoffTest.DamagedOnlyCopyOfUncommittedBytesDoesNotBlockADrain`, and the seed in `tests/test_stress.py`.
