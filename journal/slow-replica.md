# One slow replica

## Problem

One slow replica may raise p99 commit latency by at most 20%. The first measurement (six intervals of
1,500 files, no added RTT, one disk capped at 100 operations per second) gave 43 to 62, 73 to 610, 50
to 49, 42 to 48, 32 to 36 and 26 to 58 ms. It had no control, and the 610 ms had no explanation.

## The 610 ms

I first suspected the send window towards the slow replica, or its repair reads. Both would delay
every truck. The records show otherwise: all 161 commit gaps of the run after its first second name one
entry server. During the worst 2.7 s, trucks with such gaps had a median of 530 ms and the others
17 ms. So one server was slow as a whole, and no commit of the others waited for it.

Two faults, injected on a server with a capped disk, give that pattern:

| Fault | Its own trucks, ms | Other trucks, worst, ms |
|---|---|---|
| Eight busy processes at nice -10, for 12 s | medians of 104 to 597, worst 783 | 33 |
| Its code evicted once with `MADV_PAGEOUT` (44 major faults) | worst 3,373 | 71 |

The first resembles the original more: seconds of raised latency, not one stop. The hypervisor also
took up to 1.5 of a server's 4 vCPUs in later runs. The original run recorded neither steal time
nor page faults, so **CPU starvation is the likely cause, not a proven one**.

The second is the product's fault: the packet, peer and ingest threads perform no disk I/O, but
their page faults queue behind the data on a shared disk. Members now lock their code.

| Three evictions each, on two clusters at once | Worst time to saved after each, ms |
|---|---|
| Before | 1,427, 1,272, 1,521 |
| `mlock2(MLOCK_ONFAULT)` on the loaded segments | 45, 77, 46 |

`mlockall` would count the heap and stacks against the limit. Without `MLOCK_ONFAULT`, all 36 MB of
libraries would be resident. The first use of a page can still fault.

Not done: moving a truck away from an entry server that commits, but slowly. The truck cannot tell
that from a slow link without a second connection.

## The remaining rise

The [final measurement](../docs/performance.md#one-slow-replica) has two runs on three
clusters. Rise of each cluster's pooled p99 over its healthy intervals:

| Added RTT | Run 1, before the lock | Run 2, with it |
|---|---|---|
| None | 40%, 34%, 127% | 76%, 33%, 20% |
| 55 ms | 15%, 9%, 52% | 41%, 9%, -9% |

Without added RTT, 28 of 45 slow intervals exceeded the preceding healthy one by 20%, and so did 8 of
the 45 next healthy ones. With 55 ms the counts are 11 and 3. I had expected a control to show that
the rise was noise; it is real.

I also expected it to come from trucks that enter at the slow server. Their p99 was only 5% to 13%
above the others' (3% to 5% with 55 ms). It follows the steal time of the *other two* servers. A
small file needs three quorum rounds (open, data, completion). Each waits for the second fastest of
three replicas, which hides one starved machine, or with a slow disk for the slower of two, which
does not. I blamed my own concurrent fleet benchmark for run 1's steal time, but run 2 had as much
without it. Quiet machines were not available; the split by steal time was chosen afterwards.

Fewer rounds would shorten the wait, but the completion round orders versions and was left alone.
Only a further replica restores the choice of the faster two.
