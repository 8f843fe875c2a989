# `sign` certifies a revoked key that 0.2.0 issued after a backup

**Found by** an independent test of [`revoke --admin`](restored_authority_revokes_no_later_key.md). It is no regression: earlier, that certificate could not be revoked without a copy.

**How it shows.** A restored CA directory revokes the certificate that a truck presented, and the servers refuse it. If the truck enrols again with the same
`key.pem`, `sign` succeeds and the key saves files again. That key's other certificates from 0.2.0 stay valid too.

**Cause.** The servers report only the serial number. One from 0.2.0 is random, so it does not identify the key.

**Fix.** Servers record the hash of the key at each handshake, `revoke --admin` adds it to the list, and every check compares it as well as
the serial number. Refusing every request for that name was rejected, since it would also refuse a new key.

**Test.** `test_restored_authority_revokes_the_key_of_a_certificate_with_a_random_serial`.
