# Removing a server readmitted the trucks that it had suspended

**Found by:** independent test of operations

**How it showed:** After `cluster remove` of the server that listed it in `revoked_trucks`, a truck saved again, and nothing said
so.

**Cause:** Only the lists of the map's servers applied.

**Fix:** The list of a former server stays in effect, and `haul status` names it. A member that lists a truck and then drops it
ends that suspension too.

**Rejected, and cost:** `cluster remove` cannot refuse, since it talks only to etcd. Lists that an earlier release wrote still end
with their server, so the upgrade suspends no truck. Removing a server no longer ends the suspensions that its stolen key has
forged.

**Test:** tests/test_suspension_after_server_removal.py. `ASuspensionLastsUntilAServerDropsTheTruckFromItsList` replaces a test
that required the old behaviour.
