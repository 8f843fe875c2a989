# A late mount renamed waiting generations

**Found by:** an independent test of the agent

**How it showed:** They were saved as `engine.log.1` and `.2`, and `get` returned the oldest of three.

**Cause:** `VolumeTable::hold_records()` superseded every record of an absent volume that had a successor, even one on the same volume.

**Fix:** Only a later record of another volume supersedes it.

**Test:** The reproduction `late_mount_renames_log_generations.py`.
