# Credentials

## Problem

Trucks are hard to reach, lose power at any time, and may boot in 1970. The first version had `init`, `issue` and `revoke`.
Writing the procedures down, and testing them on a running server, showed four faults.

| Fault | Options | Choice |
|---|---|---|
| A renewal made a new key. The secret had to travel to the truck, and a power loss between the copies of the key and the certificate left a pair that does not match | Swap a directory; signing requests from the truck; certify the old public key again | The last: `renew` needs only the authority's copy of the old certificate, and writes no secret. A signing request needs a round trip to a truck that may be locked out |
| With renewals, revoking one serial left other certificates for the same key valid | Document it; revoke by key | Revoke every certificate of the key |
| Removing an authority from `ca.pem` did not end the sessions that it had admitted, because a reload checked only serials and dates | Keep each peer's chain (kilobytes for each connection); keep a hash of the issuer's name | The hash, of 4 bytes. It only selects an authority; the handshake has already verified the chain |
| A rotation by concatenating PEM files lost the revocations, or left a list whose signer was no longer trusted, which fails the reload | A longer procedure; commands | `init --previous` signs the old revocations again, and `retire` refuses while a holder would be locked out |

`issued/` was one flat directory, and `revoke` parsed all of it. Renewing a fleet that way would take time quadratic in its
size, so each name now has its own subdirectory.

## Keys

Ed25519 signatures are deterministic and have a fixed size, so the simulation runs real handshakes and one seed still
reproduces every byte. ECDSA P-256 signatures vary in length. Its speed was not compared here.

## A wrong clock

Turning the date checks off for an unsynchronized clock would accept any expired server certificate. Refusing to connect
would strand the truck. The start of the truck's own certificate is a signed lower bound of the time, so expiry is checked
against it, and only the start date of the server's certificate goes unchecked.
