# One log's order check stopped all files of an agent

**Found by** an independent test of replication under faults, `record/restarted_agent_saves_nothing_in_outage.py`: with two replicas down, a restarted agent saved nothing for 100 s.

**Cause.** A client had one reservation at a time. The check of a rotated log needs two current replicas and is repeated without a limit, so the epoch that early commits need was never requested.

**Fix.** A client runs one reservation for each name, and one for the epoch. The agent cancels a check that no upload awaits, and a permanent refusal of a name fails only that name's uploads.
The first clip is saved after 10 s.

Rejected: letting the epoch replace the name's reservation. A check that [waits for the archive](archive_outage_renames_rotated_log.md) would still have blocked the other names.

**Tests.** The script, and `SourceTest.ReservationsOfDifferentNamesRunTogether`.
