# The udp network ignored denied prefixes behind a NAT

**Found by.** Independent test of the clients (`clients/udp_ignores_denied_prefix.py`).

**How it showed.** A truck behind a NAT in a denied prefix saved files.

**Cause.** The listener checked the source of the inner packet, which the client chooses and no NAT rewrites.

**Fix.** On `udp`, first subflows and joins are judged by the source of the datagram.

**Alternatives and wrong guesses.** Checking both addresses would refuse every truck behind a NAT in an allowed prefix.

**Cost.** `allowed_prefixes` that named trucks' private addresses must name their NAT's addresses, as on `packet`.

**Test.** `test_source_policy.py`, through a relay. It fails without the fix.
