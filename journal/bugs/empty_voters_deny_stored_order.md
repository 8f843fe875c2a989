# Two empty disks confirmed that an order is absent

**Found by:** independent test of the core

**How it showed:** With its last holder down, `fleet configuration` exited with 0 and printed nothing.

**Cause:** A fetch from a peer with an empty disk counted towards catching up.

**Fix:** A new disk counts only once it has caught up, among only new disks, or once every voter has answered.

**Rejected, and cost:** A marker on the disk would also cover a second start before the catch-up, but would make every idle server
look used. After the loss of several disks, orders wait for the absent voters.

**Test:** tests/test_orders_after_two_empty_voters.py.
