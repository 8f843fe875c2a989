# Slow trucks collapse the throughput of saturated servers (open)

**Found by.** Independent test of overload (RS24).

**How it showed.** With 4,000 slow trucks, the committed rate of three servers on one processor fell from 0.28 to 0.016 Gbit/s,
with 111,653 reopened connections.

**Wrong guess.** [Reading the code](../ingest-shards.md) blamed the client's backoff, which is at most 250 ms while no connection works.

**Failed attempts.** To bound what any backoff can gain, each source of load was switched off entirely. Each row includes those above it.
They are single runs on a busy host, on which the generator was saturated too; the script requires 0.14 Gbit/s.

| Change | Gbit/s | Reopened connections | Unanswered joins |
|---|---|---|---|
| None | 0.019 | 113,166 | |
| A truck neither replaces a stalled connection nor leaves a silent server | 0.046 | 0 | 216,391 |
| A silent subflow is replaced after 20 s, not 100 ms | 0.033; 0.052 with 8 generator threads | 322; 800 | 80; 162 |
| Probes back off to 2 s, and `Progress` is sent once a second, not four times | 0.048 | 24 | 4 |

All were discarded, since they give up P2 and still reach under a fifth of the rate.

**Cause, as far as it is known.** Reconnections are the lesser part. In the third row, two thirds of the packets that a server received
had no payload. The others held about 200 MB, estimated from their size classes, of which sessions read under half; the rest are
presumably retransmissions and reinjections. The server sent three `Progress` messages for each receipt. This work grows with the number of
subflows, not with the bytes, and at the required rate each of the 12,000 subflows would get 1.5 kB/s, below the 4 KiB/s of a working path.

**Not tried.** A saturated server could let a bounded number of trucks send at once, in turns shorter than their deadline, while the others stay
silent. That needs a new message, and a rule for P2 while a truck waits.

**Test.** `tests/known_issues/overload/slow_trucks_collapse_throughput.py`.
