# After congestion, all trucks moved from one server to the next

**Found by** an independent test under overload: overload/congestion_redirects_all_trucks.py. Two congested servers sent their trucks to the third. These saturated its link, and then moved on together, also after the links had recovered.

**Cause.** A server with a long delay was evacuated to any server with free CPU. The allowance for its greater number of sessions multiplies the other server's delay, which is nearly 0 on an idle link, so a delay that its own trucks caused counted as a fault.

**Fix.** A server with more than 1.25 times the mean number of busy sessions, and 16 more, is not evacuated for its delay. It sheds an eighth of them per second instead. That holds for 10 s after its count has fallen, because the reported delay takes 5 s to fade. A failing server is evacuated as before.

**Cost.** A degraded server that also has such a surplus loses its idle trucks at least 10 s later.

**Test.** `RouterTest.ServerThatItsOwnSessionsCongestIsOnlyBalanced`.
