# Nothing interrupted a waiting accept()

**Found by.** The audit (RT11).

**How it showed.** A thread in `Listener::accept()` or `haul_listener_accept` could not be ended, and destroying the listener
under it was a data race.

**Cause.** The wait had no condition but a new stream.

**Fix.** `Listener::abort()` and `haul_listener_abort` refuse further clients, and fail waiting and later calls.

**Cost.** One new function in each interface.

**Test.** `ListenerTest.AbortEndsAWaitingAccept`.
