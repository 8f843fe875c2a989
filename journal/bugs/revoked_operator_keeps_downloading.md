# A revoked operator kept downloading

**Found by:** independent test of the operator's tools

**How it showed:** operations/revoked_operator_keeps_downloading.py. A running download delivered 127 MiB after the
revocation.

**Cause:** The certificate was checked only at the start of a request.

**Fix:** It is checked before each write, of at most 256 KiB.

**Cost:** None.

**Test:** `test_revocation_ends_a_running_download` in tests/test_running_requests.py.
