# Waiting trucks missed their rounds

**Found by** an independent test of overload.

**How it showed.** With 1,800 trucks on links of 100 Mbit/s, 62 to 285 commit gaps exceeded 40 s, and 4 to 34 uploads failed. One server's queue had 1,537 trucks.

**Causes and fixes**, in one run of each step:

| Step | Gaps above 40 s | Longest gap |
|---|---|---|
| The router counts waiting pools, and newcomers get one admission in eight while a pool has waited for a round | 185 | 71 s |
| A delayed server no longer evacuates into a queue half as long as its own or longer, which had still gathered 1,562 trucks | 3 | 43 s |
| A slice lasts until its first commit, for at most 8 s | 0 | 35 s |

**Rejected.** No admission at all for newcomers after a round: an operator's `send` would then wait as long as the fleet's backlogs.

**Test.** `tests/reproductions/overload/waiting_trucks_miss_their_rounds.py`, `RouterTest.DelayedServerSendsNobodyToAQueueAsLongAsItsOwn`, and `AdmissionQueueTest`.
