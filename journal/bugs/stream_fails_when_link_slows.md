# A progressing stream failed after its link slowed

**Found by.** Independent test of the client fixes (`clients/stream_fails_when_link_slows.py`).

**How it showed.** After a drop from 50 to 0.5 Mbit/s, a TLS listener reported no progress although its output grew every second.

**Cause.** The [idle reports](idle_stream_fails_behind_proxy.md) caused it. The opener's report queued behind a backlog that was
sized for the earlier rate. Once it was overdue, its past due time replaced the start of the wait after each reset for progress.

**Fix.** No wait starts before the last progress.

**Cost.** None.

**Test.** `StreamTest.DataKeepsAStreamAliveWhileItsReportsAreQueued`.
