# Planted bugs

A suite that has never failed proves nothing. `scripts/plant_bugs.sh` removes one safeguard at a time and
counts the named tests and random seeds that fail with the patch and pass without it. Seeds run in batches
until one fails.

The bugs are patches, not switches, so production code holds no path that loses data. The price is that a
patch goes stale: one was once applied with fuzz to the wrong line, so the script now allows no fuzz.

At c4182f0 the script detects all nine:

| Bug | Named tests | Seeds | How the seeds show it |
|---|---|---|---|
| `skipped_checksum` | 1 | Not run; 0 of 20,000 in the first run | |
| `free_on_subflow_ack` | 2 | 1 of 3,000 | A pause above 2 s |
| `commit_before_sync` | 142 | 958 of 1,000 | A reported offset that the synced blocks lack |
| `unchecked_hmac` | 2 | 57 of 1,000 | An acknowledged forged join |
| `commit_after_one_sync` | 13 | 76 of 100 | Mostly a reported offset on one disk |
| `answer_before_catch_up` | 9 | 20 of 100 | Mostly lost data in the history |
| `drop_old_replica_early` | 1 | 3 of 100 | Lost data, or a file that stays unreadable |
| `completion_before_bytes` | 2 | 1 of 100 | A complete file listed with missing bytes |
| `ignored_incarnation` | 2 | Not run; 0 of 2,000 in the first run | |

The history checker on real processes (`HAUL_BINARY` set to the patched build) reports lost data for the three
replication bugs: `answer_before_catch_up` in 1 of its 12 tests and `commit_after_one_sync` in 3.
`drop_old_replica_early` passed all 12, because no test left the leaving server with the last copy; a
thirteenth does, and fails with it.

## What the first run showed about the suites

- **Two scripted tests did not test what they claimed.** The test for data that only a subflow has
  acknowledged passed with `free_on_subflow_ack`, and one unrelated test caught the bug by accident. A
  test with merged segments now requires the recovery on the same connection; with the bug it opens 49.
  The schedule "a replica acknowledges and is wiped before the second sync" passed with
  `ignored_incarnation`, because the restarted replica's new reply replaced its old one in time. The entry
  point is now a server that cannot hear the restarted replica, and the bug commits on one disk.
- **Upper layers hide transport bugs.** With `skipped_checksum`, TLS rejects the record and the client
  reconnects, so 20,000 seeds kept every promise. With `free_on_subflow_ack`, the client notices the stall and
  resumes, and only 2 of 3,000 seeds exceeded the 2 s. Such bugs need tests that look at counters. A seed
  check for "no TLS failure under bit flips" was considered and dropped: two flips in one mapping can cancel
  in a 16-bit checksum, so it would raise false alarms.
- **Random schedules miss narrow windows.** `ignored_incarnation` passed 2,000 cluster seeds. It needs a wipe
  between two syncs, a lagging third replica and a read before repair.
