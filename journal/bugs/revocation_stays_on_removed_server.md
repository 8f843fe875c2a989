# A list on a removed server revoked nothing elsewhere

**Found by:** independent test of operations

**How it showed:** The server reloaded it without a warning, and the revoked truck saved a file.

**Cause:** Servers fetch only from those in the map.

**Fix:** A server that is not in service sends its signed lists to each peer that lacks them. The peer verifies them.

**Rejected, and cost:** Lists above 1 MiB are not sent, and the log says so.

**Test:** tests/test_revocation_on_removed_server.py.
