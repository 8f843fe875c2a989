# Two of 600 agent seeds fail since captures (open)

**Found by** `haul stress agent --seed 62000000 --count 600` at 4835eeea. In the same run, 600 cluster seeds from 61000000 passed.

| Seed | Message |
|---|---|
| 62000328 | "agent-0 has lost some of the first 11435 bytes of instance 43", a log that began shortly before the end of the run |
| 62000313 | P8: the agent deleted an empty `engine.log` that was saved, but not as the latest version. The log had been truncated twice within 0.3 s |

**Cause.** Not traced. The first may be [the log without notifications](unnotified_log_is_not_captured.md). Any change moves a seed's schedule, so replay them at that commit.

**Test.** None but those seeds.
