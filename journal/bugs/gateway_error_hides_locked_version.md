# One 404 of a gateway let `remove` hide a locked version

**Found by** an independent test of the connectors.

**How it showed.** A reverse proxy answered the request for the bucket's lock configuration with a plain 404, or with a page and status 200.
`remove` then wrote the tombstone of a version under a legal hold.

**Cause.** Every 404, 405, 501 or 200 without `ObjectLockEnabled` counted as a bucket without locks, whatever the body.

**Fix.** Only an S3 document or error code shows the absence of a configuration or a lock. Otherwise the object's versions are asked. A 404
without a code is a temporary error for every request but HEAD: a deletion had taken it for a store that cannot list versions, and
succeeded.

**Test.** `test_locked_version_stays_after_a_gateway_error` in `tests/test_object_lock_gateway.py`.
