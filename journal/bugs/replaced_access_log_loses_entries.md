# Entries were lost after access.log was replaced

**Found by:** independent test of the fixes to fleet control

**How it showed:** fleet/replaced_access_log_loses_entries.py. After a log shipper had replaced the file, later removals were
recorded nowhere.

**Cause:** The server kept its descriptor of the deleted file. The [first sync](power_loss_drops_access_log_entry.md) opened
the path again, and so synced another file.

**Fix:** Each batch of lines opens the path, and syncs that descriptor and the directory.

**Cost:** One open and one sync of the directory per batch.

**Test:** `test_entries_follow_a_replaced_file` in tests/test_access_log.py.
