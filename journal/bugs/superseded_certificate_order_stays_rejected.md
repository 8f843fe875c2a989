# A truck with newer credentials reported an old certificate order as rejected

**Found by:** independent test of operations

**How it showed:** After a truck got a new computer, or a local renewal while it was parked, `fleet status` showed its certificate
as `rejected`, and no command cleared that.

**Cause:** Servers keep delivering the last order. [An earlier fix](local_renewal_leaves_rejected_certificate.md) covered only an
order that the same state had applied.

**Fix:** An ordered certificate that starts before the truck's own, and ends no later, counts as `applied` and is not used. The agent
checks that when the order arrives, and at each start and reload.

**Rejected and remaining:** The start alone would hide a renewal that a truck needs, if a fast clock has dated its certificate. So an
order that would last longer than the truck's newer certificate is still `rejected`.

**Cost:** None.

**Test:** `test_certificate_order_is_not_rejected_by_a_truck_with_newer_credentials` in tests/test_agent_control.py.
