# A failed removal ran later and deleted a new upload

**Found by:** independent test of the core

**How it showed:** core/failed_remove_deletes_later_upload.py. `remove` at a server with a frozen disk exited 75, and ran
after the thaw, when the file had been uploaded again.

**Cause:** The request waited for its line in access.log without a deadline, and only then selected its versions. A request
in the socket of a paused server had the same effect.

**Fix:** A request whose line [times out](blocked_disk_hangs_downloads.md) is never executed. No change begins more than 5 s
after its receipt, or is accepted from a connection that its client has closed.

**Rejected and remaining:** A request that the network delays, apart from its FIN, is not detected; that would need a
deadline by the client's clock.

**Cost:** A client that half-closes after a change gets no response.

**Test:** `test_removal_that_failed_at_a_blocked_log_does_not_run_later` in tests/test_access_log.py, and
`test_paused_server_does_not_execute_a_removal_that_its_client_gave_up` in tests/test_running_requests.py.
