# A large case is never released

**Found by** an independent test of holds and retention. A case has holds on 12,000 trucks. If a PUT to the archive takes 0.4 s and the console's page of holds is open, or if it takes 0.7 s, every `hold release` exits with 75 and
releases nothing (H4). Each attempt also fails `hold list` for 30 to 60 s. Release 0.3.0 timed out too, but kept releasing.

**Cause.** `run_ballots()` in `src/server/cluster/quorum/policy_ballots.cc` reserves 512 records at a time, in sequence. After `kPolicyIdleTimeout` a read settles the first ones, which ends the tag. After 15 s the client gives up
without a tag. No attempt keeps any progress.

**Test.** None in CI, since the additions alone take over a minute. Add the holds, delay each PUT with `S3Stub.get_delay_s`, and repeat the release.

Open.
