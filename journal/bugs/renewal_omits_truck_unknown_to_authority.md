# `fleet renew` omitted a truck that a restored CA directory lacked

**Found by.** Independent test of the operator's tools.

**How it showed.** With a CA directory from before a truck's enrolment, `fleet renew` exited with 0, although that truck's certificate expired in 10 days.

**Cause.** It examined only the names for which `issued/` had a certificate that was not revoked.

**Fix.** It names each truck whose presented certificate is neither in `issued/` nor revoked.

**Cost.** It exits with 1 for a retired truck of that kind until the servers forget it, or `revoke --name --admin` revokes it.

**Test.** `test_renewal_names_a_truck_that_was_enrolled_after_the_backup` in `tests/test_certificate_authority.py` fails without the fix.
