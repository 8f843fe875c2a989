# A renamed agent's file was not the latest version

**Found by:** independent test of operations

**How it showed:** A running spare took another truck's credentials by a reload, and `get` returned the former agent's file.

**Cause:** It kept the epoch that was reserved for its old name.

**Fix:** A new name ends the epoch, as a restart does.

**Rejected, and cost:** An order that moves a running agent to another cluster keeps the epoch too. Ending it at each change of
`servers` would stop uploads while replicas are down; that case is untested.

**Test:** tests/test_renamed_truck_order.py.
