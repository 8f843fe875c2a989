# An erased truck's file names stayed in its listing

**Found by:** independent test of history and erasure

**How it showed:** 400 days after `erase --truck`, `list --on-truck` printed a name, a size and a time.

**Cause:** Nothing deleted a truck's last listing. Its report kept the oldest file's name and the last error for 90 days.

**Fix:** Every hour, each server deletes the listing and those two texts of a truck that has been silent for 29 days.

**Rejected, and cost:** Expiry by the age of the listing would drop that of an online truck whose spool is unchanged. A truck that
is parked for longer has no listing until it returns.

**Test:** `TruckRegistryTest.ReportOfASilentTruckLosesItsFileNames`, and
tests/reproductions/history/erase_keeps_names_in_spool_listing.py.
