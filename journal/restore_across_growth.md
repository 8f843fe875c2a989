# Records without bytes, and backups that precede a handoff

An independent test of the operator's procedures found five bugs with one cause: the code counted a record only if it had bytes.

## What went wrong

- `Audit::release_copy` erased a record of another partition unless it had bytes that the replicas lacked. Holds, rules, tombstones, reservations, catalog
  roots and empty files have none. The report blamed the comparison of sizes, but holds left one line earlier, since an unset attempt counts as covered.
- Without an archive, replicas that had all started empty answered "absent" until the audit of a restored disk reached the record.
- Three places called a store empty if it had no live upload, so a single server's rules joined a cluster.

## The fix

- The audit commits a record's state on its replicas before it erases it. Synced sizes are left out, as in any write-back.
- A partition *awaits records* if there is no archive, the map has had a handoff, no source is verified, and fewer than two sources have its history. It stays
  unfilled, which is durable and keeps the other replicas from trusting it, and has a pending check as in `models/rebuild.m`. That ends when every server of
  the map announces that the replicas have its records and their readable bytes. Rescans start after 2 s instead of 30 s.
- `Store::is_empty()` covers every record. Joining a cluster also needs an empty `documents/`.

## Rejected

- Waiting in every partition without a verified source: after a power failure, one dead server would stop all queries.
- Waiting only for the states: a replica with a completion and no bytes takes the completion for uncommitted, and answers "absent".
- Recording each offering server as a former holder, which would end the wait before the bytes are copied. The field is permanent, and makes reads wait for that
  server in ordinary handoffs too.

## Evidence and cost

Cluster and retention seeds without an archive now end with a restore across growth. Before the fix, 3 of the first 40 retention seeds failed (7 and 40 deleted a
held file, and 28 lost a file). The first version of that phase failed 6 of 60 cluster seeds on its own mistake: added servers lacked the agents' observers.

The first version of the wait stalled one agent seed in 200: a cluster had a handoff before its disks were initialized, and then waited for a destroyed server.
An uninitialized disk whose first map preceded every handoff now awaits nothing (`FirstStartTest`), and without an archive a partition is filled as soon as two
sources have its history.

After such a restore, queries and `send` exit with 75 until the bytes have moved. Running agents continue.

Servers that return with intact disks and a newer map are verified sources, so nothing waits for the cluster that ran meanwhile. Its holds and removals are
missing for the seconds that its audit needs. Closing that would make every server that has missed a handoff stop all queries during its audit.
