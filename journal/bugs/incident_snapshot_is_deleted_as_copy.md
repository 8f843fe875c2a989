# A snapshot of a log was deleted as its copy

**Found by:** an independent test of the agent

**How it showed:** After a restart, `incidents/engine-20270110.txt` lost its priority and its links, and was deleted without a version of its name.

**Cause:** Any file whose name had a log's stem, a punctuation mark and a digit was a possible copy, whatever its extension and its rule.

**Fix:** `may_be_copy()` rejects a file with another extension, and one whose directory gives it a rule that the log lacks. A file whose upload has begun under its own name is no copy either. An `expendable` rule does not count, since the copy would lose the protection of its log.

**Rejected:** Uploading every file that has a rule, which duplicates `engine.1.log` under `*.log`.

**Cost:** A real copy in a directory with its own rule is uploaded under its own name, beside the generation and its gap record.

**Test:** `FollowTest.SnapshotOfALogKeepsItsNameAfterARestart`, and the reproduction `incident_snapshot_is_deleted_as_copy.py`.
