# The durability checker reports the removal of a delayed attempt (open)

**Found by.** A sweep of the cluster simulation, in seed 61002154.

**How it showed.** "server-0 freed 4307 bytes as removed, but no operator ordered that". Two `send`s of one file reserved the
ordinals n and n + 1. The second completed, and an operator removed it. The Open of the first arrived afterwards at a server that
had missed the tombstone, and that server freed its copy when it caught up.

**Cause.** From the seed's log: the first `send` began before the removal and was told no offset, so the tombstone rightly covers
it. `DurabilityChecker::may_be_removed` dates an attempt by its Open, not by its reservation.

**Why it stays open.** The checker seems wrong, not the product. That reading has had no independent check, so the checker is
unchanged.

**Test.** `test_stress.py::test_checker_accepts_the_removal_of_a_delayed_attempt`, an expected failure.
