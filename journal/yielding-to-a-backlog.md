# Export and repair yield to a backlog

## Problem

In the first 10 s of [a backlog](where-the-time-goes.md), a quarter of the messages between servers were the exports' reads and commits. After a zone had returned, repair took up to
760 MB/s while trucks waited. Repair already yielded on a saturated server, but a returned server has no sessions, and no signal sees a link that is full.

## Design

`BacklogDetector` compares the cluster's mean count of busy sessions with its average over 5 minutes. A backlog starts at twice that average plus 256, and ends at twice plus 32, or
after 60 s. That allowance returns at half the rate, so backlogs cover at most a third of the time.

| Work | During a backlog |
|---|---|
| Exports, and evictions that would read the object | Wait, while a quarter of the disk is free |
| Those of urgent files, of versions with chunks and of trucks at their quota; removals | Run |
| Repair of a write that this server missed, while both other replicas answer | Waits |
| Other background repair: a disk that may be empty or restored, damage, a handoff, a silent replica | Runs with 2 MiB in flight, as on a saturated server |

The cost: a file's object and its webhook event come up to 60 s later, and so does a third copy. A rebooted host cannot prove that its disk is no backup, so its repair only slows down.

## Rejected

- **A fixed threshold.** A fleet of slow trucks always has hundreds of busy sessions, so every export would wait.
- **Pausing the queue.** The second and third replicas' `export_delay` would expire meanwhile, and all three would export at the end. A postponed record starts no such timer.
- **Saturation as a condition.** It missed the full link in all seven runs on separate machines.

## The trickle

One run ended with 60 exports a second on 12 servers. Its cause was not recorded, but the rate fits the quarantine: a success allowed one further start, and the successes of one manifest
arrive together and counted once. Each success now allows two. `WorkQueueTest.ManyTrucksLeaveTheQuarantineQuicklyAfterAnOutage` shows it.
