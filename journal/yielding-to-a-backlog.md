# Export and repair yield to a backlog

## Problem

In the first 10 s of [a backlog](where-the-time-goes.md), a quarter of the messages between servers were the exports' reads and commits. After a zone had returned, repair took up to
760 MB/s while trucks waited. Repair already yielded on a saturated server, but a returned server has no sessions, and no signal sees a link that is full.

## Design

`BacklogDetector` compares the cluster's mean count of busy sessions with its average over 5 minutes. A backlog starts at twice that average plus 256, and ends at twice plus 32, or
after 60 s. That allowance returns at half the rate, so backlogs cover at most a third of the time.

| Work | During a backlog |
|---|---|
| Exports, and evictions that would read the object | Wait, while the store uses under half of the space that it can get |
| Those of urgent files, of versions with chunks and of trucks at their quota; removals | Run |
| Repair of a write that this server missed, while both other replicas answer | Waits, also if one of the three is saturated and has a backlog of its own; each for at most 60 s |
| Other background repair: a disk that may be empty or restored, damage, a handoff, a silent replica | Runs with 2 MiB in flight, as on a saturated server |

The cost: a file's object and its webhook event come up to 60 s later, and so does a third copy. A skipped replica is not brought up to date meanwhile, so it has more to fetch if the other one fails. A rebooted host cannot prove that its disk is no backup, so its repair only slows down.

## Rejected

- **A fixed threshold.** A fleet of slow trucks always has hundreds of busy sessions, so every export would wait.
- **Pausing the queue.** The second and third replicas' `export_delay` would expire meanwhile, and all three would export at the end. A postponed record starts no such timer.
- **A quarter of the disk free** as the measure of room. The first runs on separate machines had 25 GB free of 270 for 8 GB of files, and never yielded.
- **Two copies during a backlog.** A large file went only to the entry server and the faster other replica, and the third fetched it afterwards. The last truck took 20.4 s instead of 24.6 with shared
  buckets, and 29.9 instead of 36.7 on 12 separate servers; one run each. But every such file then has two copies for up to a minute, and the loss of a zone and one more server at the peak would lose some.
- **Saturation as a condition.** It missed the full link in all seven runs on separate machines.

## Repair without a fault

With shared buckets, `backlog_tail.py` repaired 334 MB of 608. I had suspected the peers' 3 s TCP timeout, but no link was reset. The entry servers had skipped a slow third replica, as they must to bound
their memory, and it then fetched the bytes through the link that was already full. Another replica's record also started repairs of bytes that were still on their way.

| MB; one run each | Requested by the entry server | Started by a record | Urgent, for a stalled commit | Appends that a repair had overtaken |
|---|---|---|---|---|
| Before | 130 | 116 | 81 | 82 |
| Third copies yield | 60 | 48 | 107 | 46 |

Those are the bytes until the last truck had finished. The skipped bytes are still fetched, afterwards.

## The trickle

One run ended with 60 exports a second on 12 servers. Its cause was not recorded, but the rate fits the quarantine: a success allowed one further start, and the successes of one manifest
arrive together and counted once. Each success now allows two. `WorkQueueTest.ManyTrucksLeaveTheQuarantineQuicklyAfterAnOutage` shows it.
