# Failing listings stopped exports after a restart

**Found by.** Independent test of [the fix for a wrong prefix](wrong_prefix_hides_archive_from_cluster.md), which caused it.

**How it showed.** While only `ListObjects` failed, a rolling restart stopped all exports and evictions.

**Cause.** Every start listed the archive's clusters before it claimed the archive.

**Fix.** The same as for [an outdated prefix](one_wrong_prefix_suspends_cluster.md). A member without uploads still needs the listing.

**Test.** `test_failing_listings_stop_no_export_after_a_restart`.
