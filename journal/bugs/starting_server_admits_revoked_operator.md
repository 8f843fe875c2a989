# A starting server admitted a revoked operator

**Found by:** independent test of fleet control; the two related causes by code review

**How it showed:** fleet/starting_server_admits_revoked_operator.py. A server that had missed a revocation removed a file for
the revoked operator while it started.

**Cause:** Only the trucks' listener waited for the peers' revocations. In addition, one peer's answer counted as caught up,
although it might have missed the revocation too, and so did a fetch that a full table had cut short.

**Fix:** Each request waits, just before it acts, until the server has the revocations of a majority (itself included) and a
peer has [confirmed them](revoked_truck_saves_through_partition.md). Its certificate is then checked again. Revocations may
exceed the table's limit, and a fetch continues past the documents that do not fit.

**Rejected and remaining:** Waiting for both peers of three would stop uploads with one server down. `haul status` must
explain a server without peers, so `/v1/status` and `/v1/trucks` do not wait. A starting server [lists no
trucks](starting_server_denies_trucks_to_old_client.md); one that is cut off
[no longer does either](cut_off_server_serves_revoked_operator.md).

**Cost:** A server that restarts in a minority accepts no truck; before, one peer sufficed. With three servers that is the
same. A request waits for one round trip between servers if the last was over 0.5 s ago.

**Test:** `test_starting_server_refuses_a_revoked_operator` in tests/test_missed_revocation.py;
`TwoServersThatMissedARevocationDoNotConfirmEachOther` and `AFullTableStillReceivesEveryRevocation` in
src/server/fleet/document_replicator_test.cc.
