# On SeaweedFS, directory names stopped the scrub

**Found by** an independent test of the connectors.

**How it showed.** With `camera/` and `camera-rear/`, no further pass started, and nothing reported it.

**Cause.** The order check of [another bug](seaweedfs_verification_never_ends.md). The scrub repeated the failed page, and only logged it.

**Fix.** After a failed listing the scrub checks each object by itself. A page of records that it cannot read is a reported failure.

**Test.** `connectors/seaweedfs_stops_scrub_silently.py`.
