# Two faults of the simulation's log checks

**Found by:** cluster seed 881001390 at release 0.3.0, and an independent review of weakened checks.

**A false report.** A power loss cut a log that had two saved versions, and its copy was then saved whole under its own name. `AgentChecker::check_deletion()` counted the log's name
because of the first version, a prefix, and rejected the second. It now checks the order only of names with a version that has the file's last byte. Setting `is_reverted` for
cuts would have hidden real misordering.

**A missing report.** Without space, `LogChecker` promised nothing, and a log without any version needed no gap record. Now a log that the running process could read for the
capture delay needs its bytes or a gap record, with or without space.

**Open.** Without space, a byte is safe only once it is committed, whatever the link, and the checker still promises no more. Keeping the uncommitted tail in memory was not
built: a generation whose first bytes are gone cannot be hashed again for its Seal.

An independent check found that narrower order rule wider than its seed needs: it required neither a cut by a power loss nor a whole saved copy. It is undone, so the checker can misjudge such a seed again.
