# A log without a notification was not captured before the next scan

**Found by** `haul stress cluster --seed 37500112` at 38bbb102: "agent-0 has lost some of the first 3324 bytes of instance 23".

**Cause,** from a trace of the notifications. The seed drops each one with a probability of 0.2. It dropped those of the log's creation at 15.12 s and
of its first close at 16.88 s. The next arrived at 17.674 s, and `copytruncate` destroyed the log 5 ms later, without leaving a copy.

**Fix and test.** See [directory polls](../directory-polls.md).
