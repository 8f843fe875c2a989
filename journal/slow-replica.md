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

Release 0.1.0 was measured in two runs on three
clusters; pooled, p99 rose by 35% with 55 ms and by 71% to 86% without. Rise of each cluster's pooled p99 over its healthy intervals:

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

## The syncs were the replica's own tail

Timestamps at each step of a 100 kB file showed what the machines' noise acts on. Median / p99 in ms, on
healthy intervals of one cluster; a round without a sync took 2.5 / 7.2.

| Step on a replica | Appending | Into zeros |
|---|---|---|
| Data write and sync | 2.6 / 11.9 | 1.2 / 5.2 |
| Journal record of the data | 2.4 / 13.6 | 0.9 / 5.1 |
| Journal record of the completion | 2.6 / 20.0 | 1.1 / 7.1 |
| At the entry server, last byte to completion | 14.7 / 31.6 | 10.4 / 20.3 |

Each of the three syncs extended a file, so each also waited for a commit of ext4's journal, and for the
others' commits. One `O_DIRECT` write and `fdatasync` of 8 kB or 100 kB took 2.2 ms when appending, 2.0 to 2.3 ms after
`fallocate`, and 0.8 ms over written zeros. `RWF_DSYNC` changed nothing.

| Option | Result |
|---|---|
| Zeros ahead of the journal and of small final batches (`5b33f5b`) | Kept; the table above. No format change. Without a file system journal it gains about nothing, and one server's throughput is unchanged (2.24 and 2.48 Gbit/s, 10,800 and 11,500 files/s, within the noise) |
| A short time slice for the ingest and peer threads (`4d15ee9`) | Kept. Not measured by itself; with the zeros, six servers under the fleet load went from 31 / 112 to 21 / 80 ms beyond the ideal, one run each |
| A spare journal file, zeroed in the background (`15a9889`) | Removed in `c100482`. I blamed records that wait behind a preallocation for a rise of 22% to 30% on an idle host. The slow intervals' p99 was 10.6, 11.5 and 11.7 ms without it and 12.1, 10.5 and 10.3 ms with it, and the next runs of the unchanged build rose by only 7% to 19%. It also needed a rule about the order of journals, whose absence lost records in a test |
| The completion in the data's round | Not built. A replica would hold a completion before a second has the bytes, so one lost disk could leave a complete version without data. Marking it as tentative changes the stored and the peer format, and every reader |
| The entry server proposes the sequence once its own copy is verified | Not built. It saves two of four one-way trips, and needs a new message and a fallback |
| Data and journal written at once | Not built. After a power loss, a record could name bytes that the disk lacks |

## What can be measured on shared machines

The zeros shortened healthy and slow intervals alike, and did not remove the dependence on steal time.
Rise of p99 without added RTT / with 55 ms, per cluster, in the order of the runs:

| Build | Cluster A | B | C |
|---|---|---|---|
| 0.1.0 | 42% / 3% | 43% / 19% | 15% / 0% |
| Zeros | 13% / 2% | 15% / 2% | 85% / 42% (steal 0.7 vCPUs) |
| New machines: 0.1.0, zeros, 0.1.0 | 8% / -4% | 35% / 2% | 19% / -2% |
| Zeros, 0.1.0, zeros | 89% / 61% (steal 1.0) | 74% / 57% (steal 0.8) | 13% / 0% |
| Spare journal | -30% / -15% | 26% / 9% | 31% / 4% |

The two last runs are on the performance page. Pooled over all three clusters they rose by 47% with 55 ms, because
one starved machine sets both percentiles. Split at the thresholds of the earlier analysis, this time fixed beforehand, they rose by
-8%, 6% and 48% for a steal time under 0.2, under 0.5 and above.

A machine that loses a quarter of its CPU time is a second slow replica, so these runs often do not
test the requirement. `benchmarks/slow_replica.py` runs on one idle host, where exactly one is slow, with the same limit
and files. An independent review removed three biases that favoured the product, and showed that a build
that waits for all three replicas fails it by 2,400% ([review](code-review.md)). There 0.1.0 rose by 20%, 10% and 22% without
added RTT, from a p99 of 11 to 13 ms, and this release by 10%, 13% and 17%, from 9 to 10 ms. That host has
one disk for all three servers and no network between them, which hides some of their independent delays:
on the two better clusters of virtual machines, the rise without the link's time is still 16% to 44%, or 5 to 12 ms.

## Zeros outlived the data

An export test once found 380 KiB allocated in a data segment a minute after every copy was evicted. A replica's write
in flight at the eviction was a wrong guess: the file's only extent was its last 95 blocks, all zeros. A small final batch had
preallocated them, and the larger batches after it prefer other lanes. Reclaim frees only extents, so the zeros stayed
for as long as the segment was open.

A lane that is idle for 10 s now punches a hole over its zeros. The first small file after such a pause allocates blocks
again (not measured). The hole is not synced, and a restart within the 10 s forgets the zeros: at most 1.25 MiB per lane
then stays until its segment is removed. Sealing a segment whose extents are all garbage was considered and not built: a copy
that also has extents in another open segment keeps the sealed file, with its zeros.
