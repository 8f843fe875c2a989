# A revoked truck saved a file through a partitioned server

**Found by:** recorded by the developers, and reproduced by an independent test

**How it showed:** recorded_server/revoked_truck_saves_through_partition.py. A file sent to an isolated server 1 s after the
revocation became the latest version everywhere.

**Cause:** The server stored the whole upload before any replica answered, and repair spread that copy after the partition.

**Fix:** `IngestGate` passes a writer's requests on only if one of the truck's other replicas had the same revocations at
most 0.5 s before. The comparison is an empty fetch, whose reply now has a digest of the revocations. It is made on demand
and renewed at half that age. Requests that wait while the revocations change, or for 5 s, fail, and the truck reopens.

**Rejected and remaining:** Repair cannot refuse a revoked truck's single copy, because it looks like a committed upload
whose second disk was lost. Requiring a majority of all servers would stop uploads that have two working replicas. So two
replicas that are both cut off from the revocation still commit; no system can both continue there and know of it.
[A later fix](revoked_truck_saves_on_two_cut_off_replicas.md) stops them.

**Cost:** An upload to an idle server waits for one more round trip between servers. A busy server sends each peer four small
queries a second. One reply field; a 0.2.0 peer omits it, so its answer only proves contact.

**Test:** `test_isolated_server_keeps_nothing_from_a_revoked_truck` in tests/test_missed_revocation.py, and
src/server/fleet/ingest_gate_test.cc.
