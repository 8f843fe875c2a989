# Slow trucks collapse the throughput of saturated servers (open)

**Found by.** Independent test of overload (RS24).

**How it showed.** With 4,000 slow trucks, the committed rate of three servers on one processor fell from 0.28 to 0.016 Gbit/s,
with 111,653 reopened connections.

**Cause.** From reading: the client limits its backoff to 250 ms while no connection works, so a late server receives more
handshakes. See [ingest-shards](../ingest-shards.md).

**Why it stays open.** No fix was attempted.

**Test.** `tests/known_issues/overload/slow_trucks_collapse_throughput.py`.
