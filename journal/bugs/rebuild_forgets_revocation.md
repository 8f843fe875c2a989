# A rebuild admitted revoked holders again

**Found by:** independent test of operations

**How it showed:** After the loss of all hosts, a revoked truck uploaded, and a revoked operator downloaded and erased.

**Cause:** Revocations existed only in `documents/` and in one host's `crl.pem`.

**Fix:** Each signed list is an object below `.haul/revocations/`, named by its hash. A server merges them at each start and
change, writes its own, and then deletes the superseded ones. A server with a new disk, or one that rebuilds its index, accepts
nobody until it has read them, or has the offer of a peer that does not wait.

**Rejected, and cost:** Ending the wait with the index's rebuild was tried first, and a test showed that a short rebuild ends
before the read. Waiting at every start would stop uploads in an outage of the archive, so a disk from a backup serves during the
read. A start and each revocation cost a few requests per server. Serial numbers that no signed list covers are not copied; `haul
status` warns of them.

**Test:** `RevocationArchiveTest`, `ANewDiskWaitsForTheArchiveOrForAPeerThatDoesNot`, and
tests/reproductions/operations/rebuild_forgets_revocation.py.
