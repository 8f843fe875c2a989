# access.log omitted the refused elements of a batch

**Found by:** independent test of fleet control

**How it showed:** A removal that a hold refused looked like one that succeeded.

**Cause:** Only the HTTP status counted, and a batch has 200.

**Fix:** A batch with a failure adds one `failed` line, with the index and status of each failed element.

**Test:** tests/reproductions/fleet/access_log_omits_refused_erasure.py.
