# A camera beside a log blocked its completion

**Found by:** an independent test of the agent

**How it showed:** A truncated generation got neither its end, its gap record nor the lines of its copy.

**Cause:** See [camera_beside_log_blocks_drain](camera_beside_log_blocks_drain.md).

**Fix:** The same.

**Test:** the reproduction `camera_beside_log_blocks_completion.py`.
