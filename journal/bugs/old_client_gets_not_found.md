# Commands of release 0.1 reported saved files as absent

**Found by:** independent test of the operator's tools

**How it showed:** operations/old_client_gets_not_found.py. `get`, `list` and `remove` of 0.1.1 exited 3.

**Cause:** Their paths no longer exist, and they read every status 404 as an absent upload.

**Fix:** Those four paths answer 410, with the advice to upgrade.

**Cost:** None.

**Test:** `ThePathsOfTheFirstReleaseAreNotAbsentUploads` in src/server/service/admin_test.cc.
