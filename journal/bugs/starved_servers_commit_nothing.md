# Servers that were short of processor time committed nothing

**Found by.** Independent test of overload in 0.3.0.

**How it showed.** Three servers with 0.2 processors committed 65 to 100 Mbit/s from 200 trucks, and under 1 from 1,700.

**Cause.** Trucks took each late answer for a lost path. Their probes, SYNs and retransmissions, and the servers' own, exceeded the capacity.

**Fix.** The server marks its segments with a retry interval. [The design](../overload-backoff.md) has the rejected options, the wrong guesses and the cost.

**Test.** `BackoffTest`, and `tests/reproductions/overload/starved_servers_commit_nothing.py`.
