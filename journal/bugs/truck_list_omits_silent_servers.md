# Lists of trucks omitted what only silent servers knew

**Found by:** recorded by the developers (RS29)

**How it showed:** `fleet status` exited 0 with the trucks of whichever servers answered, and `fleet renew` acted on that
list.

**Cause:** Neither the page nor the commands decided whether the silent servers mattered.

**Fix:** A page has `complete: false` if two replicas of any partition are unreachable or skipped. `fleet status` then prints
its rows and exits 75, `fleet renew` exits 75 before it renews, and the console says so.

**Cost:** One JSON field. `haul status` still exits 0, with a warning for each silent server, since it is the tool that
explains them.

**Test:** `test_list_of_trucks_is_unavailable_without_two_of_their_replicas` in tests/test_fleet_replicas.py.
