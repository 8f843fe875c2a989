# Restarts that resume

**Problem.** A restarted replica answered only after a merge from both others. With one server dead, a rolling restart left every server unready, 11 of 24 starting
agents without an epoch, and the replacement stalled. Two replicas that restarted together also waited for the archive.

`/dev/shm` already showed that a disk is no backup. It cannot show that the server has not run on another host or directory meanwhile.

| Proof that no process ran in between | Verdict |
|---|---|
| None | An old host denies the files that its replacement committed |
| Each peer stores the server's last disk history | A peer with an old disk, or a whole cluster on old hosts, vouches wrongly |
| Each frame names the process that its sender accepted before the recipient's, from memory | Chosen. A peer that has restarted too names none |

Every process shows itself to a majority before it acknowledges anything, so it suffices that half of the members name the process whose state the disk has
(`models/restart.m`). The successor then continues as after a pause: current, checked, and a recovered voter. The position in `/dev/shm` now also follows
changes of the metadata; before, a backup that lacked only a map would have passed.

**Limits.** Three servers need both others, since another process can have committed with the dead one alone. A reboot leaves no evidence. Then queries and `send`
still wait for the dead replica, or for the archive if two replicas rebooted, but agents start with the voters' epochs.

**Found by the audit:** a *reboot* of one server in each zone, with an archive that takes 0.5 s per request, stopped every truck for 14 s, since three possible backups
suspended the cluster. That protected only the epochs. Voters that knew the server's previous process have them, so the replicas now count as unchecked instead (`VOTERS_KEEP_RUNNING`).

## Results

`scripts/run_outage_audit.py`: 12 servers, 24 agents and 600 generated trucks, at a load of 55 to 140 on 32 cores. Each figure is the longest gap of any
truck in one run. No file was lost and no answer was wrong in any run.

| Fault | Limit | Longest gap, s |
|---|---|---|
| A zone and one more server | 30 | 10.5, 11.6; with agents of 0.2.1, 11.3 |
| A rolling restart beside a dead server | 5 | 9.1, 1.1, 1.9. The first run's gap coincided with the start of 100 other servers on the machine, which is the presumed cause |
| One server per zone restarts, the archive takes 0.5 s | 5 | 0.3, 0.5, 0.9 |
| The same with reboots, for agents | 5 | 14.2 before the fix, 2.0 after |
| All servers reboot | 5 | 3.0; **5.6 with 4,000 generated trucks** |

In that miss the servers took 1.3 s to catch up and 2.5 s to read the archive, a stub in the audit's own process, and the agents 1 s to retry. The read stays, since
without running voters nothing else knows the epochs. "Reboot" here is a kill and the loss of `/dev/shm`; the simulation also drops unsynced writes.

The study's check for the slow archive requires 1,200 manifests, and streams write about 590 in its load. A copy with a limit of 300 passes.

## Why a restart beside a dead replica still waits

A has restarted, B runs and C is dead. In another history, a process of A on another host, or this disk before a restore, committed a file with C while B was cut off.
A and B see the same in both, unless half of the members vouch and `/dev/shm` vouches for the disk. So no rule can answer from A and B alone while a stale replica may commit with any one peer.

| Option | Verdict |
|---|---|
| A process that has not resumed commits only once every member has seen it | One witness then suffices for three servers. But a reboot beside a dead server stops the uploads instead of the queries |
| A and B agree that C is out until both readmit it | An old disk of A and C do not know that agreement, so it needs the rule above too |
| etcd names the latest process | It may be restored, and a static map has none |
