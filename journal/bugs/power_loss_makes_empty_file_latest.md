# After a power loss, an empty file became the latest version

**Found by:** independent test of the agent

**How it showed:** agent/power_loss_makes_empty_file_latest.py. Power failed between the completion and the deletion, and
ext4 recovered the file with size 0.

**Cause:** The agent made the file's directory entry durable, but not its data.

**Fix:** Every file is synced before its Seal is recorded.

**Rejected and remaining:** A failed sync, which code review had suspected, is now logged, and the upload continues. The page
cache may then hold the only copy, and Linux reports a write error once, so waiting for another sync would risk the data and
prove nothing.

**Cost:** One `fdatasync` per file, which makes many small files slower: 5,000 new files of 4 kB on ext4 took 4.6 and
5.6 s instead of 2.7 s, in two runs each on a loaded machine.

**Test:** `AgentTest.FileIsDurableBeforeItsCompletion`.
