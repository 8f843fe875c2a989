# A recorded former holder blocks a quorum with a replica of 0.2.0

**Found by** an independent test of [the check before a removal](removal_accepts_holder_of_damaged_copies.md), which extended it to complete files.

**How it shows.** A handoff has skipped damaged bytes, which were repaired since. Later a replica of that file runs 0.2.0 again, and another is down.
`get` of the file and `list` of its truck exit with 75 through the third.

**Cause.** Former holders never expire, and a query needs two replicas that store them. Release 0.2.0 drops the field.

**Why it stayed open in 0.2.1.** No fix was tried. Ignoring the field in the write-back would let a later query forget bytes that only the holder has, and the check that records it prevents a loss.

**Fix.** [Servers upgrade together](../upgrade-together.md), so no server of 0.2.0 is a peer.

**Test.** `tests/test_upgrade.py` checks the refusal.
