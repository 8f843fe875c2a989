# Model checking of the version rules

Release 0.1 ordered versions by their arrival at the servers, and lost files where the archive, repair and recovery met. The
first draft of the rules that replace it was modelled before any code was written. This entry lists what the search found.

Rumur 2022.08.20, breadth-first, exact state storage. Reproduce a trace with
`models/check.sh --trace MODEL CONSTANTS` (given in brackets). The defaults are the corrected rules, which `docs/versions.md` states.
A, B, C are replicas. Traces are condensed from the checker's output.

## 1. Counterexamples to the text as written

**C1. `remove` and a re-send lose a saved file, without any fault.** [`archive CHECK_OWNER=false`]
1. `send` X (content-derived id) is exported to key K.
2. `remove` commits its tombstone, sees no other attempt and sends DELETE K, which is delayed.
3. `send` X again: the same version, a new attempt. K passes its check. The truck is told "complete".
4. The DELETE lands. The servers have no copy.

Uploading the bytes in step 3 does not help: they are evicted against K [`CHECK_OWNER_TO_EVICT=false`].
"An object belongs to one version" fails because a content-derived version outlives its removal.

**C2. An eviction outlives its check, and the agent deletes the last copy.** [`evict CHECK_EVIDENCE=false ACK_CANCELS_EVICTION=false`]
1. A, B and C check the object. The archive loses it.
2. Afterwards the truck reopens the upload. A and B still have the bytes and acknowledge; the upload is not evicted, so nothing is checked.
3. The replicas evict and the truck deletes.

**C3. A saved file does not become the latest.** [`order SEND_TAKES_EPOCH=true CHECK_NAME_EPOCH=true` and the constants below]
- a. One wipe [`ALLOW_CANCEL=false`]. The agent has epoch 1. `send` X completes with (2,1) on A and C. A is wiped. The agent
  writes Y to A and B, which need not be current and know no epoch 2. Y is complete with (1,1); X stays the latest.
- b. No server fault [`REPLICA_FAULT=false`]. `send` X seals (2,1) and is killed, with its messages delayed. The name has no
  higher epoch yet, so the agent saves Y with (1,1). X arrives and is the latest.
- c. After a `send` of that name, the agent must reserve, which it cannot with one replica down and one restarted
  [`REPLICA_FAULT=false ALLOW_CANCEL=false OUTAGE=true`].
- d. "Before it seals" costs a round trip for every file. If the reply to the Seal reports the higher epoch instead, both
  attempts commit: two events [`REPLICA_FAULT=false ALLOW_CANCEL=false CHECK_AFTER_SEAL=true`].

| Fix | Order after a saved file or a killed `send` | A `send` after an abandoned agent file | Agent saves in the outage |
|---|---|---|---|
| **Recommended:** `send` takes no epoch, but the name's highest ordinal + 1 | holds | fails (L1) | holds |
| Before each Seal, the agent checks the *truck's* epoch on two *current* replicas | holds | holds | fails |

No rule was found that gives all three. By argument, not by search: replicas cannot tell an agent's Seal that was delayed
from one sent later, unless the agent first learns of the `send`, and only two current replicas can tell it.

**C4. A removed file returns.** [`tombstone COVER_LOWER_ORDINALS=false REPLICA_FAULT=false`] Attempt 1 of X reaches only A.
`remove` reads B and C, finds attempt 2, covers exactly that and succeeds. Attempt 1 is uncovered and spreads from A.

**C5. A removed object survives for ever.** [`archive SCRUB_DELETES=false EXPORTER_DELETES=true ATTEMPT_COUNT=1`] The exporter
sends PUT; `remove` commits and deletes; the PUT lands; the exporter is dead. The same follows if the PUT lands first but
was never recorded [`DELETE_DERIVED_KEYS=false`]. A late exporter that does delete "its own" can destroy the object of an
uncovered attempt of that version [`EXPORTER_DELETES=true`].

**C6. One version gets two keys.** [`archive CHECK_ONE_KEY=true`] Exporter 1 selects the documented key. A second version with
that name and hash commits. Exporter 2 selects a suffix for the first. Both record. Harmless if export records are a set.

**C7. Replicas fork, although the source is synced and both hash checks pass.**
[`growing SYNC_SOURCE=true RECORD_BEFORE_DATA=false REWRITE_WHILE_RUNNING=false`] The append "a" is delayed. The agent stops,
and a program rewrites the file as "b". `Opened` matches at the resume offset. A stores "a" and C stores "b": both extend
the same state. If files only grow, the text's rule holds.

**C8. One id gets two Seals.** [`growing SYNC_SOURCE=true RECORD_BEFORE_SEAL=false REWRITE_WHILE_RUNNING=false REWRITE=false`]
The agent sends a Seal and restarts before recording it. B stores it. The file has grown; A stores more bytes and a second
Seal. Likewise "once recorded" allows two event ids for one file [`order RECORD_BEFORE_SEAL=false`].

**C9. A complete version mixes two contents.** [`growing REREAD_BEFORE_SEAL=false`] The agent reads "a". The file becomes "ba".
The agent reads the second byte and seals "aa". The re-read before deletion keeps the file, but the version is published.

**C10. The archive does not know reserved epochs.**
[`order CHECK_UNIQUENESS=false INDEX_REBUILD=true STATE_FAULT_IN_FLIGHT=false ORDINALS_RAISE_EPOCH=false`] The agent reserves 1.
The index is rebuilt. The agent commits X with (1,1), restarts without state, gets epoch 1 again and saves Y with (1,1).

## 2. Where the text is silent, and a plausible reading fails

| Reading | Trace | Constant set to false |
|---|---|---|
| An epoch is merged as a maximum, or each replica increments | Two requests both get the same epoch | epoch `GRANT_ONLY_HIGHER`, `GRANT_SAME_VALUE` |
| Grants do not name incarnations | A grants 1, is wiped, catches up; C completes the pair; A and B grant 1 again | `PAIR_INCARNATIONS` |
| Epochs live with a name's replicas, or only upload records are copied | A later start gets the same epoch | `ONE_SET_PER_TRUCK`, `CATCH_UP_COPIES_EPOCH`, `HANDOFF_COPIES_EPOCH` |
| A handoff needs only two refusals of the old map | A refuses and is read, is restored and forgets; B refuses; A, C and B, D are two quorums | `HANDOFF_PAIRS_SOURCES` (also `HANDOFF_COPIES_INCARNATIONS`, `CATCH_UP_AWAITS_HANDOFF`) |
| "Overlapped": the entry server fills in the epoch | `send` X is killed; Y reserves and is saved; X's late request reserves a higher one | order `TRUCK_SETS_ORDINAL` |
| "Overlapped": the truck seals with a guess | After restored state, Y gets X's ordinal | `SEAL_AFTER_RESERVATION` |
| "Overlapped": data without an ordinal is reported as committed | `remove` covers the only known attempt and frees the bytes | tombstone `ACK_NEEDS_ORDINAL` |
| A repeated `send` stores only its ordinal | It reads "complete"; a tombstone frees the bytes; it is told "complete" | `ACK_NEEDS_BYTES` |
| A matching re-read keeps the ordinal | X, Y, X with restored state: the second X reuses the first ordinal | order `REUSE_ONLY_IF_SAME_STAT` |
| The one Seal fixes the ordinal | `send` X, Y, X: Y stays the latest | `STORE_EVERY_ORDINAL` |
| Servers assign `completion_sequence` | The lower ordinal commits second | `SEQUENCE_IS_ORDINAL` |
| No write-back | A completion on A alone is answered by A, B and then denied by B, C | commit `QUERY_WRITES_BACK` |
| The truck adopts the offset of any `Opened` | A wiped A and C report less than it was told | `TRUCK_KEEPS_MAXIMUM` |
| Every merged size may have been committed | A stores a byte, the others merge the size, A is wiped: unavailable until the truck returns | `QUERY_MAY_READ_ALL` |
| The suffix is the upload id | A late DELETE hits the re-uploaded object | archive `SUFFIX_HAS_ORDINAL` |
| A version on one replica is exported | Two versions get the documented key | `EXPORT_ONLY_COMMITTED` |
| "Evicted" means on all replicas | The object is lost; one copy and one record acknowledge | evict `CHECK_IF_PARTLY_EVICTED` |
| PUT is unconditional | After eviction, a late PUT that was altered in transit replaces the only copy | `CONDITIONAL_PUT` |
| The stat is that of the last read | A header rewritten earlier is not noticed | growing `STAT_FROM_FIRST_READ` |
| Receipts are voided once, on a change of server; they count bytes read | A late receipt, a new reassembler on the same server, or a discarded range stalls the upload | reassembly `IGNORE_LATE_RECEIPTS`, `OPENED_NAMES_REASSEMBLER`, `RECEIPT_ONLY_IF_KEPT` |
| A disk is as old as its last write | A restored disk writes anything, passes the horizon and brings the file back | erasure `AGE_IS_LAST_MERGE` |
| The horizon is the time of confirmation | An intact replica that has not merged since is refused | `HORIZON_IS_ERASURE` |
| The purge ignores the archive | A late manifest outlives the tombstone; a rebuild restores it | `PURGE_CHECKS_ARCHIVE` |

The handoff row follows the wording of `docs/cluster.md` and would apply to data too. Whether 0.1 has the defect was not tested.

## 3. Limits that remain after the fixes (each is a line of `checks.txt`)

- **L1.** The agent seals X, its messages are delayed, the spooled file is deleted, and `send` Y is saved. X can become the latest.
- **L2.** Two agents of one truck that run at once and share a name are ordered by their starts.
- **L3.** If the archive loses the object after every remaining copy has passed its check, the file is lost, as it is by a loss
  just after eviction. Corruption that keeps the ETag passes the check.
- **L4.** Restored agent state, a changed file and an append in flight can still fork the replicas. No version mixes and no
  unsaved file is deleted. A fork must therefore be a typed error, not an assertion.
- **L5.** An index rebuild, lost agent state and a Seal in flight can together repeat an ordinal.
- **L6.** A write delayed by more than 30 days undoes an erasure.

Excluded from the deletion property: an object stays while its version is live again, and an unrecorded object under the
documented key stays while any version with that name and hash is live.

## 4. Rules that a review added, modelled afterwards

Four rules came from reading the corrected design. The search found each of them necessary, and none sufficient as written.

| Rule as written | Counterexample | Added rule, and its constant |
|---|---|---|
| Instances of one name complete in order; when one takes a new ordinal, so does every later one | 1 is complete but still spooled; 2 is saved and deleted; after a restart the stat of 1 has changed, so it takes a new ordinal and is the latest. A power loss that undoes the unlink does the same, so keeping a completed ordinal does not help | A Seal waits until every earlier instance is durably gone: instances `SEAL_AFTER_REMOVAL`, `SYNC_REMOVAL` |
| | 1 takes a new ordinal, is saved and deleted; a crash precedes the new record of 2, which keeps its lower ordinal | One sync discards all the later ordinals: `RENEW_IN_ONE_SYNC` |
| An old tombstone covers the migrated attempts up to its generation, and no new attempt | One replica has an uncommitted completion with a higher sequence. `remove` reads the other two; the merge brings the version back | A new tombstone covers every migrated attempt: migration `NEW_TOMBSTONE_COVERS_MIGRATED` |
| | That sequence also outranks a later `send`. Worse, an old tombstone forgets its sequence, so `send` can reserve the sequence of a removed attempt that a stale replica still has; merged by ordinal, the new attempt is covered | `send` reserves above every possible migrated sequence: `NEW_ORDINALS_EXCEED_MIGRATED` |
| | A stale replica's ended generation raises the known size of the next, partial one | Sizes of covered attempts do not count: `SIZE_BELONGS_TO_ATTEMPT` |
| On FAT, the stat omits the inode and spares no read after a restart | An unsealed file whose stat proved has no recorded hash, so the read compares with nothing. A file of the same size and time replaces it, and the id has two contents | On FAT, hash states are always recorded: stat `FAT_RECORDS_HASH_STATES`. A new id after each restart also holds, but sends a large file again after each ignition |
| A discarded range is answered `Rejected`, which replaces a timeout per range | A range or its answer is lost with its connection, and nothing times out | A closed connection returns its ranges: reassembly `REISSUE_ON_CLOSE` |

Two wrong guesses. Resending a rejected range before lower ones was expected to starve the prefix; it wastes the link, but the
upload can still finish. And without the timeout, a server that stops reading no longer deadlocks in the model, because the
range at the prefix is always on a live connection or the next to be sent. That configuration therefore keeps the older rules.

## 5. Rules that turned out unnecessary

| Rule | Evidence |
|---|---|
| An epoch for `send`, and "reserves another before it seals" | `order` holds without them |
| "A late exporter deletes its own" | Insufficient and harmful (C5); `archive` holds without it |
| "Sync the source before sending it" | `growing` holds without it once the record precedes the data. It only spares a new id after a power loss |
| A read phase or a request id in an epoch's reservation | `epoch` holds for arbitrary proposals |
| Waiting for a tombstone's commit before freeing local bytes | `tombstone` holds without it. Objects must wait |
| Hash states in `Opened` and in appends | Necessary only after restored agent state, so keep them |

## 6. Searches

Before part 4, `check.sh` had 113 configurations, all as expected, in 106 s on 4 cores. The 21 that hold are complete searches. Of the
other 92, a safety search stops at its first violation. Every rule constant and every named property has a failing configuration.

| Model | Bound in `check.sh` | States | Larger bound, run once | States |
|---|---|---|---|---|
| epoch | 2 requests, 1 restored disk, 1 handoff | 314,139 | 3 requests | 14,004,530 |
| commit | 2 units, 1 restored disk, 1 read error | 1,481,820 | 3 units | 17,042,235 |
| order | 3 files, 1 restart, state fault, outage | 171,580 | 4 files; or 2 restarts | 8,143,532; 547,927 |
| tombstone | 2 attempts, 1 `remove`, 1 wipe | 88,065 | 3 attempts | 1,978,813 |
| archive | 2 attempts; or 3 of one id, exporters only paused | 193,766; 811,698 | 3 attempts, any ids, safety only | 17,032,545 |
| evict | 2 archive faults, 3 PUTs | 14,144 | 3 faults, 4 PUTs | 101,206 |
| growing | 2 bytes, 2 faults | 28,819 | 3 bytes | 698,959 |
| reassembly | 3 ranges, 2 connections, 2 reassemblers | 128,651 | 4 ranges | 937,080 |
| erasure | 1 version, 1 restored disk | 2,536 | | |
| rebuild | 1 file, 2 faults of any replicas; or a single server with 3 of each | 180,579; 789 | 2 files | 10,000,180 |

Every search in the table is complete. One other was not: `archive ATTEMPT_COUNT=3` with its liveness property reached a
20-minute timeout without a violation.

`order` and `archive` abstract the replicas to the quorum properties that `epoch` and `commit` check. An earlier `order` with
three explicit replicas and no state fault (too slow to deliver) found C3a and C3b too, and
passed the recommended fix in a complete search of 7,704,624 states. Liveness means that the goal is reachable from every state.

**Not modelled:** the composition of the models; `--keep-exported`; objects of partial uploads; multipart uploads;
repair per extent, and of a fork; the merge order of "exported" and "lost" records; webhook delivery; unwritable agent state;
cluster ids; etcd; fleet control; the loss of two disks; more than one handoff; time.

## 7. The rebuild, modelled for 0.2.1

`rebuild.m` has the rules by which replicas decide to read manifests. They hold, and each of the eight has a configuration that fails
without it. The model found no new bug, and confirms two limits that docs/export.md answers with `rebuild_index`: old hosts during an
outage of the archive, and two old or empty replicas beside one that has missed a commit. It has one partition, one clock and no cluster id.
