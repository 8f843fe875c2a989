# A log without a notification is not captured before the next scan

**Open.**

**Found by** `haul stress cluster --seed 37500112` at 38bbb102: "agent-0 has lost some of the first 3324 bytes of instance 23". The seed passes at
5fbf44b1, where its schedule differs.

**Cause,** from a trace of the notifications. The seed drops each one with a probability of 0.2. It dropped those of the log's creation at 15.12 s and
of its first close at 16.88 s. The next arrived at 17.674 s, and `copytruncate` destroyed the log 5 ms later, without leaving a copy. The power losses
played no part. Polls cover only the logs that the agent knows, so nothing else finds a new log before the next scan (`spool.rescan_interval`, 60 s).

**On a truck,** an overflow of the inotify queue starts a scan. The loss therefore needs a directory without a watch, of which the agent warns, or a file
system that reports no changes. `docs/guarantees.md` promises the bytes there too, so the checker is unchanged.

**Options,** neither of them built. Polling the names of known logs would miss the first log of a name. Scanning a directory without a watch at the
interval of the polls would cover the real case, and the simulation would then have to report its dropped notifications as a missing watch.
