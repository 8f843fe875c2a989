# A replacement that had started without an archive never restored its index

**Found by** an independent test of the connectors, `connectors/start_without_export_hides_archive.py`.

**Cause.** That start ended its blank state, so it waited only 5 s for the archive. After one upload it kept its accidental id.

**Fix.** A single server without uploads waits without limit until it has read an archive once.

**Cost.** Two system tests, of a wrong S3 setting and of a wrong certificate, relied on that gap; they now upload a file before the setting
changes.

**What remains.** Replacement servers of a cluster that start without `[export]` form a new cluster, and must be emptied again.

**Test.** `RebuildTest.AnEmptyDiskThatHasNeverReadTheArchiveWaitsForIt`.
The tests in `tests/test_export_first_start.py` start an empty server with each wrong setting: it names the cause, refuses uploads, and
exports after the correction.
