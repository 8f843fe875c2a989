# The scrub only logged an object that it could not read

**Found by** an independent test of the connectors, `connectors/unreadable_object_raises_no_alert.py`.

**Fix.** Up to 32 failed versions are kept with the scrub's progress and checked again until they succeed. Meanwhile `haul_export_failing`
is 1 and `haul status` has the error. That covers manifests and purges too.

**Cost.** One appended field in the scrub's progress.

**Test.** `ObjectReadTest.TheScrubReportsAnUnreadableObjectUntilItIsReadable`.
