# On SeaweedFS, `erase --dry-run` calls every unlocked object's lock unknown (open)

**Found by** an independent test of the connectors.

**How it shows.** On a SeaweedFS bucket with Object Lock, every unlocked version is reported as "may be locked: the archive denies reading
locks", although the credentials may read them. MinIO gives the right answer.

**Cause.** Probably `parse_lock()` (`src/server/exporter/io/s3_locks.cc:49`), which accepts only the codes `NoSuch*` and `InvalidRequest` as
the absence of a lock.

**Test.** `test_dry_run_knows_that_an_object_has_no_lock` in `tests/test_seaweedfs_lock_report.py`, an expected failure.

Open.
