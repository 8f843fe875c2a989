# After a restore, only a replica could configure a truck with a postdated configuration

**Found by** an independent test of [the fix for configurations after a restore](restored_server_cannot_configure_truck.md).

**How it showed.** Four servers lost a configuration that was dated 30 minutes ahead. `fleet configure --truck` on the non-replica exited with 0, twice, and the truck ignored both.

**Cause.** The new version exceeds only the reports in the local `TruckRegistry`, and only the truck's three replicas have its report.

**Fix.** The server first asks all peers for the truck's report, as `fleet status` does. For the fleet's configuration, which had the same fault
in a small fleet, it reads their first page of trucks.

**Cost.** `fleet configure` takes 2 s longer while a server does not answer.

**Test.** `test_non_replica_outranks_a_postdated_configuration` failed without the fix.
