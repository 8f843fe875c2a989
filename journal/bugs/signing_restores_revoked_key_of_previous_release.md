# `sign` certifies a revoked key that 0.2.0 issued after a backup (open)

**Found by** an independent test of [`revoke --admin`](restored_authority_revokes_no_later_key.md). It is no regression: earlier, that certificate could not be revoked without a copy.

**How it shows.** A restored CA directory revokes the certificate that a truck presented, and the servers refuse it. If the truck enrols again with the same
`key.pem`, `sign` succeeds and the key saves files again. That key's other certificates from 0.2.0 stay valid too.

**Cause.** The servers report only the serial number. One from 0.2.0 is random, so it does not identify the key.

**Why it stays open.** Neither the directory nor the servers' records have the key, so no change to the command can find it. The servers would have to store and report
its hash, which changes their records and the admin API and was not attempted. Refusing every request for that name would also refuse a new key.
Delete `key.pem` before enrolling, or copy the certificate to `issued/SERIAL.pem` before revoking.

**Cost.** None, since it has no fix.

**Test.** `tests/known_issues/fleet/signing_restores_revoked_key_of_previous_release.py`, an expected failure.
