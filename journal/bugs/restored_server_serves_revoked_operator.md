# Restored servers take orders from a revoked operator while the archive is unavailable

**Found by:** independent test of fleet control

**How it shows:** All servers start from backups that precede a revocation, and cannot read the archive. They are unready and say
that they rebuild, but store a fleet configuration from the revoked operator. docs/security.md says that they read the lists "before
they serve after a rebuild", and docs/export.md counts a restore from backups as a rebuild.

**Cause:** `FleetService::connect_revocation_store()` reads `is_first_read_pending()` once, before the rebuild has started, and
`update_revocation_store()` can only end the wait. So only a disk without a cluster id waits. A rebuilding server accepts no upload
anyway, so the wait would stop none.

**Test:** tests/test_revocation_after_restore.py.

Open.
