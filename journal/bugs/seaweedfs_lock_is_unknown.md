# On SeaweedFS, `erase --dry-run` called every unlocked object's lock unknown

**Found by** an independent test of the connectors.

**How it showed.** Every unlocked version was reported as "may be locked", although the credentials may read locks.

**Cause.** SeaweedFS answers `ObjectLockConfigurationNotFoundError` for an object without retention.

**Fix.** That code counts as the absence of a lock.

**Test.** `test_dry_run_knows_that_an_object_has_no_lock` in `tests/test_seaweedfs_lock_report.py`.
