# The first late mount of the state ends a running request (open)

**Found by:** independent test of mounts

**How it shows:** The spool and the state are on one card, and `spool_dir` also exists below its mount point. The first time that the agent starts before the
mount, `request --wait` exits with 3 for a request that was uploading. No file is lost.

**Cause:** The agent has no state that knows of the card, so it takes the request for a new one, and finds no file. The marker `mount_point` protects later starts.

**Possible fix:** The request list could carry each request's matched count, so that an agent without a record of it waits for a mount.

**Workaround:** Order the service after the mount, with `RequiresMountsFor=`, or repeat the request.

**Test:** `test_request_survives_the_first_late_mount_of_spool_and_state` in tests/test_agent_mounts.py, an expected failure.
