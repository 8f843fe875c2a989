# One 404 of a gateway lets `remove` hide a locked version (open)

**Found by** an independent test of the connectors.

**How it shows.** A reverse proxy before the store answers the request for the bucket's lock configuration with a plain 404, as some do
without a backend, or with a page and status 200. `remove` then writes the tombstone of a version under a legal hold. It exits with 1, but
the version is no longer listed, `get` exits with 3, and the servers retry the deletion until the hold ends. With status 503 the version
stays.

**Cause.** `handle_configuration()` (`src/server/exporter/io/s3_locks.cc:76`) takes every 404, 405, 501 or 200 without `ObjectLockEnabled`
for a bucket without locks, whatever the body, and caches that in `lacks_locks_`, although the last write had a version id.

**Test.** `test_locked_version_stays_after_a_gateway_error` in `tests/test_object_lock_gateway.py`, an expected failure.

Open.
