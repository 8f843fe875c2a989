# A large case is never released

**Found by** an independent test of holds and retention. A case has holds on 12,000 trucks. If a PUT to the archive takes 0.4 s and the console's page of holds is open, or if it takes 0.7 s, every `hold release` exits with 75 and
releases nothing (H4). Each attempt also fails `hold list` for 30 to 60 s. Release 0.3.0 timed out too, but kept releasing.

**Cause.** `run_ballots()` in `src/server/cluster/quorum/policy_ballots.cc` reserves 512 records at a time, in sequence. After `kPolicyIdleTimeout` a read settles the first ones, which ends the tag. After 15 s the client gives up
without a tag. No attempt keeps any progress.

**Fix.** A reservation covers the first 512 holds of the case, and `hold release` repeats until fewer were left, so every round keeps its progress. Reserving only those, and releasing the others unreserved, was
rejected: an abandoned command could then end a hold that a later `hold list` has shown.

**Test.** `test_large_case_is_released_in_batches`. The slow archive was run by hand, since its additions alone take over a minute.
