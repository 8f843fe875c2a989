# A full archive stopped a server after the upgrade from 0.1

**Found by** an independent test of the operations, `operations/upgrade_with_full_archive_stops_service.py`.

**Cause.** The pass that [a possible backup](restored_server_loses_new_upload.md) needs waited for the write of the owner object. No release
had this.

**Fix.** The pass starts once the claim has read the archive.

**What remains.** Removals still need the owner object, and so some free space, once.

**Test.** `RebuildTest.ReadsAFullArchiveThatHasNoOwner`.
