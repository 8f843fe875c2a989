# An idle stream failed behind a proxy

**Found by.** Independent test of the clients (`clients/idle_stream_fails_behind_proxy.py`).

**How it showed.** Input that paused for longer than the timeout ended a stream whose path worked.

**Cause.** Only TCP keepalives showed that the peer was alive. A proxy answers them and does not forward them, so the listener
heard nothing.

**Fix.** The opener repeats its `StreamReport` on each connection that was idle for a quarter of the timeout, at most 15 s. The
report has a new field, `idle_interval_ms`, by which the listener requests a shorter interval and learns that the opener keeps
one. The listener times out if an announced report stays overdue.

**Alternatives and wrong guesses.** Letting the listener probe would not do: a proxy acknowledges for a dead opener, and a 0.2.0
opener does not answer.

**Cost.** One small record in each direction for each connection and interval. A 0.2.0 listener answers the reports, but cannot
request a shorter interval; a 0.2.0 opener sends none, and fails as before.

**Test.** `StreamTest.AnIdleStreamSurvivesBehindAProxy`, in the simulation. It fails without the fix.
