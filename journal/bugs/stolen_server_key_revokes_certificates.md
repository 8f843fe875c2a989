# A stolen server key can revoke any certificate

**Found by:** recorded by the developers (RS22), from the design.

**How it shows:** A server with a copy of a member's key trusts a second authority, whose list names a truck's serial number. The other
servers refuse that truck for good, although they never trusted the authority. The same key can tell a truck that its files are saved.

**Cause:** `crl.pem` is signed, but servers replicate only its serial numbers.

**Why no fix existed while 0.2.0 was supported.** S4 requires a server to accept a bare serial number from one peer in two cases. In
each, the thief can send the same bytes under the same certificate, so no recipient can accept one and refuse the other.

1. In a rolling upgrade, the list is installed on the last server of 0.2.0. The thief runs 0.2.0 too.
2. A server with an empty disk starts while one of its two peers is down. The other has a revocation that 0.2.0 stored, without a
   signature. Its `crl.pem` may have been replaced by an older one, which S4 says undoes nothing.

**Designs that narrow it.** These were worked out against the code, and none was built.

| Design | Why it was rejected |
|---|---|
| Replicate the signed lists; each server refuses bare serial numbers once all its peers have answered as 0.2.1 | Case 2 remains. A list no longer applies everywhere if its server was rolled back to 0.2.0, or is the first to trust a new authority in step 2 of a rotation. In the latter case its revocations differ from every peer's, so [it serves nobody](revoked_truck_saves_on_two_cut_off_replicas.md) |
| Store bare serial numbers, but apply only the signed ones and those from before the upgrade | The same lists do not apply. A new server cannot tell which are from before the upgrade, so it applies the forged ones |
| Accept a bare serial number from two peers | Both cases have one witness |
| Let a newer signed list cancel the serial numbers that it lacks | An authority that was restored from a backup then readmits revoked keys |

Each trades a denial of service, by someone who can already remove every file, for the admission of a revoked key without any
attacker. None stops that denial of service either: `revoked_trucks` lets any server suspend any truck without the authority's key, by design. An earlier
version of the script used it; such a suspension ends when the real server returns.

A fix takes two releases: one that stores signed lists and has the operator install the current list once more, and a later one that
ignores bare serial numbers and no longer runs beside 0.2.0. A new authority must then be signed by its predecessor.

**Why false commits cannot be detected:** A truck has one authenticated peer, its entry server, and a single server has no other
witness. In a cluster, signed acknowledgements from two replicas would be a new protocol, which 0.2.0 servers do not speak; the
thief would claim to be one.

**Fix.** Since servers upgrade together, case 1 is gone, and [signed revocations](../signed-revocations.md) answer case 2 with "unavailable".

**Test:** `test_a_server_key_alone_revokes_nothing_at_other_servers` and `RevocationReplicatorTest`.
