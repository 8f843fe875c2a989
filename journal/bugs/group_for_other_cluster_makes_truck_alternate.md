# A truck alternated between two clusters

**Found by:** independent test of fleet control

**How it showed:** A group named the servers of another cluster, which sent the truck back every second.

**Cause:** Servers without groups sent an empty configuration.

**Fix:** A truck keeps a configuration that comes from writes which the servers lack. See
[configuration_order.md](../configuration_order.md).

**Test:** tests/reproductions/fleet/group_for_other_cluster_makes_truck_alternate.py.
