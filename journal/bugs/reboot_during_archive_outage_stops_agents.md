# After a reboot of all servers during an archive outage, running agents wait (open)

**Found by** an independent test of replication under faults, `record/reboot_during_archive_outage_stops_agents.py`, which is its expected failure.

**Cause.** Without a voter that has kept running, every disk may be a backup, and the archive check suspends all writes.

**Considered, by reading.** Attempts of epochs that were already granted need no history, and they proceed when the voters have kept running. But those voters also know the revocations.
Backups may lack one that only the archive has, so a server that accepted these attempts could accept a revoked truck's. Nothing was built.
