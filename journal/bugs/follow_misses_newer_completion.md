# `get --follow` missed a newer completion

**Found by:** independent test of the operator's tools

**How it showed:** operations/follow_misses_newer_completion.py and operations/follow_by_id_misses_newer_completion.py. It
kept waiting for an abandoned version after a newer one had completed.

**Cause:** It compared only with the newest version, which could be incomplete, and only among those that `--upload-id` or
`--sha256` selected.

**Fix:** It compares with the name's latest complete version. An upload in the API has the new field `sequence`, which orders
partial versions too, since an older log often completes after a newer one began.

**Cost:** One JSON field, and a third query per poll while a newer version is incomplete. With a 0.2.0 server, only the
newest version is compared.

**Test:** `test_follow_fails_once_any_newer_version_is_complete` in tests/test_running_requests.py.
