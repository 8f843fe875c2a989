# Restored servers take orders from a revoked operator while the archive is unavailable

**Found by:** independent test of fleet control

**How it shows:** All servers start from backups that precede a revocation, and cannot read the archive. They are unready and say
that they rebuild, but store a fleet configuration from the revoked operator. docs/security.md says that they read the lists "before
they serve after a rebuild", and docs/export.md counts a restore from backups as a rebuild.

**Cause:** `FleetService::connect_revocation_store()` reads `is_first_read_pending()` once, before the rebuild has started, and
`update_revocation_store()` can only end the wait. So only a disk without a cluster id waits. A rebuilding server accepts no upload
anyway, so the wait would stop none.

**Test:** tests/test_revocation_after_restore.py.

**Fix:** A server whose disk may be a backup accepts nobody while it rebuilds and has not read the lists. No peer's offer ends that.

**Rejected:** Waiting from the start of the process would stop running agents after a power failure with one dead server and the archive
down. Waiting beyond the rebuild would let one damaged list stop every truck after each reboot.

**Before and after the rebuild.** Two restored servers beside a dead one never start it. They refused orders, but showed the fleet's
reports to the revoked operator. So requests to the admin API now wait from the start of a process whose disk may be a backup, until it
has read the lists or merged those of a peer that does not wait. A damaged list then blocks them after a reboot of all servers, and
`haul status` names it. `RevocationReplicatorTest.RestoredDisksAuthorizeNoHolderBeforeOneHasReadTheArchive` shows the rule.

**Remaining, and cost:** A restored server of a cluster still accepts a revoked truck until it has caught up with its peers, and after a
rebuild that ends before the lists are read. After a reboot of all servers during an outage of the archive, orders and reports now wait for it too, and `send` exits with 75 only after 61 s.
