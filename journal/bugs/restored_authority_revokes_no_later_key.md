# A restored CA directory does not revoke a later key (open)

**Found by.** Independent test of the operator's tools.

**How it showed.** `revoke --name` exited 0, and revoked only the keys in the backup. A key that was issued later, or a renewal that 0.2.0
made later, stayed valid. Without a copy of its `certificate.pem`, no command could revoke a stolen truck.

**Cause.** The command was offline, and the restored directory has no trace of that certificate.

**Fix.** With `--admin`, as code review proposed, it also revokes the serial number that the truck last presented to the servers, and the key prefix of that number.
`sign` and `renew` refuse a key by that prefix too. The command cannot tell that a directory was restored, so it always says what may stay valid.

**What stays open.** A certificate that the directory lacks and that is not the last one that the servers remember of a truck, so also that of any other role.
`revoked_trucks` suspends a truck by name.

**Rejected.** Revoking the name would also refuse the replacement, and a date cannot separate the two without trusting the workstation's clock. A counter of the
name's revocations in each certificate would be lost with the same backup. Accepting any `--serial` would report a mistyped one as revoked.

**Cost.** One more line of output. With `--admin`, the command trusts the server for the serial number, as `fleet renew` does.

**Test.** `test_restored_authority_revokes_the_key_that_a_truck_presented` and `test_revocation_states_what_it_may_omit` fail without the fix.
`test_restored_authority_revokes_a_key_that_it_lacks`, whose truck never connects before the revocation, is an expected failure.
