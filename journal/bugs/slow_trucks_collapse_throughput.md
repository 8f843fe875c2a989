# Slow trucks collapse the throughput of saturated servers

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

**Cause.** Reconnections are the lesser part. In the third row, two thirds of the packets that a server received
had no payload. The others held about 200 MB, estimated from their size classes, of which sessions read under half; the rest are
presumably retransmissions and reinjections. The server sent three `Progress` messages for each receipt. This work grows with the number of
subflows, not with the bytes, and at the required rate each of the 12,000 subflows would get 1.5 kB/s, below the 4 KiB/s of a working path.

**Attempt (e230b9c to f0c1391).** `UploadAdmission` limits the pools that send at once, by the delay of the thread's packets. It needs no new message: a truck whose `Open` has
no answer sends nothing, and `Failed` with `should_reopen` ends a time slice. The bytes in flight are still stored. In one pair of runs, the rate rose
from 0.013 to 0.21 Gbit/s, and reopened connections fell from 117,375 to 2,360. A first version exempted files under 256 KiB, and gained nothing.

**Cost.** Under overload a truck waits for its slice: the longest gap between its commits had a median of 17 s and a p99 of 23 s, against 12 and 25 s in
the collapse. A waiting truck notices a dead server only by its keepalive.

2,000 trucks of 0.2.0 took time slices at 64 MiB for 90 s, with no failed file and a longest gap of 36 s. On a host with three times as many runnable
threads as processors, the script still collapsed (three runs); whether the generator or the server caused that is unknown.

**Why it was undone.** An independent test found six stalls, one of them under default settings. After their fixes, an agent with followed logs
still [starved](time_slice_ends_after_few_small_files.md) while memory limited the slices, for an untraced cause. With slices for the processor alone (f0c1391),
little evidence remained: most unit tests, and one of those fixes, needed the memory limit. The script also collapsed in three of three runs on an
oversubscribed host, and a join storm there degraded, without a control run. On a quieter host, f0c1391 committed 0.11 Gbit/s (one run).

**Second attempt, discarded.** It started from f0c1391 and admitted whole pools, without `StateBudget`, held slots, probes or an order by RTT.
The host's load average was 40 or more on 32 processors. Before the overload, the rate was 0.27 to 0.29 Gbit/s.

| Variant | Gbit/s | The six scripts of the stalls |
|---|---|---|
| None | 0.022 | |
| No limit until an overload | 0.014 | Not run. A slice ends only after a commit, so 30 s did not end the collapse |
| The limit starts at 256 pools; none waits over 30 s | 0.277 | A burst preempted a running upload. Under a shortage, the forced admissions caused a collapse |
| No forced admission; the newest pools are preempted first | 0.169, 0.278, 0.294 | All pass |

The last variant then ran with `SIGSTOP` and `SIGCONT` limiting the single server's share of each 20 ms (one run each):

| Share | Case | Without admission | With it |
|---|---|---|---|
| 20% | Longest gap of a `send` beside 2,800 trucks | 8 s | 48 s |
| 10% | The same | Exits with 75 | Exits with 75 |
| 20%; 10% | Longest gap during a burst of 2,000 trucks | 1.6 s; 1.5 s | 1.0 s; 4.7 s |
| Both | Small files beside 8 followed logs | None saved | None saved |

It thus restores the throughput, but brings an upload that a mildly overloaded server serves well close to its deadline of 61 s. A slice lasts until
a commit, so nothing bounds a round. The last row is [a bug of the truck](followed_logs_hold_every_handle.md), and probably the first attempt's untraced starvation.

**Fix.** The server [tells trucks to wait](../admission.md), and drops SYNs behind a long backlog. The six scripts pass (one run each).

**Open: 90% of the capacity.** Real trucks of 0.5 Mbit/s get about 60% of what 300 fast ones get, since they cost more per byte. Of 25 simulated seeds, 1007, 1039 and 1059 get 87 to 89% of
their own capacity: after each decrease of the limit the servers idle, for 4 to 8% of the time in all. Nine other sets of the controller's constants gave between 87 and 95%; those with smaller decreases
delayed an urgent file by over 2 s, so none was kept.

**Test.** `tests/test_overload.py`, and `OverloadTest.SlowTrucksThatOfferTwiceTheCapacityTakeTurns`.

**After [the links' admission](../link-admission.md) and the trucks' backoff,** 7 of the 100 seeds from 990171000 fail, all among the 25 with slow trucks. Two reach 89%, in four an urgent file from a new truck takes 2.7 to 2.9 s,
and in one a truck still waits 5 s after the overload. Two of those urgent files took 1.3 and 1.5 s before both changes, and 1.8 and 1.9 s with the admission alone. The cause was not traced.
