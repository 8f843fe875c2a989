# An archive outage made an agent save a rotated log under its rotated name

**Found by** an independent test of replication under faults, `record/archive_outage_renames_rotated_log.py`: `get engine.log` exited with 3, and the bytes were `engine.log.1`.

**Cause.** A restarted agent reserves the name's next ordinal to learn whether a later run has saved a later generation. Without the segments, a replica answered with the truck's highest cataloged
ordinal. That bound is right for `send`, but the agent took it for a later generation.

**Fix.** The agent sends the highest ordinal that would supersede nothing (`known_ordinal`). A replica uses the bound only up to that, and otherwise fails temporarily. Older agents send none,
so their checks always wait for the segments, and they are fixed too.

| Rejected | Why |
|---|---|
| A flag "upper bound" in the reply | Old agents would ignore it. The grant also stores the bound under the name, so the next check would be wrong after the outage too |
| No bound for any agent | A truck that was offline, whose log is newer than its whole catalog, would wait without need |

**Cost.** While the archive is down and the segment is not cached, that name's generations wait, including the live one. [Other names do not](restarted_agent_saves_nothing_in_outage.md).

**Test.** `CatalogedSealTest.AnOrderCheckAcceptsTheRootsBoundOnlyIfItSupersedesNothing`.
