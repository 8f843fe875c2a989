# Logs with a priority starved the other logs

**Found by** an independent test of [the time slices for followed logs](followed_logs_hold_every_handle.md). It was partly a regression of that fix.

**How it showed.** With an open credit of 4, a backlog of files and two logs with a priority, five of six other logs committed nothing for a minute.
With four logs in all, the longest gap rose from 1 s to 26 s.

**Cause.** When handles run short, `GrowingUploadScheduler` interrupts the newest time slices, so that the oldest always ends. But only the round robin
recorded an admission. An upload that opened as urgent, or while there were enough handles, kept an old number and passed for the oldest. Each
return of an urgent log, or each new file, then interrupted the same other log before its commit.

**Fix.** Every admission takes a new number. An urgent upload without a handle waits for the end of a time slice instead of interrupting one.
The script's longest gaps are now 14 s with eight logs and 5 s with four (one run each). In 2,508 simulated mixes of credits from 2 to 6, up to
ten logs, priorities and files, on a path of 700 ms, no log waited more than 32 s for progress.

**Failed attempt.** Interrupting the uploads with the newest commits. An interrupted upload learns of its commit when it opens again, so it probably
stayed the first to be interrupted: many logs had no `Committed` message in 120 s.

**Cost.** While the credit is short, a log with a priority that had caught up can wait for one time slice: usually two round trips.

**Test.** `IntermittentLogTest` (two of three cases) and `OpenCreditTest.ArrivingFilesDoNotAlwaysInterruptTheSameLog` fail without the fix.
