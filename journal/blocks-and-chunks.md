# Replicated blocks and archive commits: the models

**Blocks are not implemented**; [a profile](replicated-blocks.md) says why. This entry is for whoever builds them. Names in capitals are the models' constants;
`models/check.sh --trace MODEL NAME=VALUE...` prints the counterexample of each line of `checks.txt`.

**Problem.** At 0.2.1 three replicas cost 24 CPU-seconds per GB from slow trucks, and 2 bytes cross zones per byte. A prototype that replicates
blocks of many uploads cost 5 CPU-seconds per GB where the back end costs 19, but had no opens, seals, index or recovery. A second study
estimates 0.05 bytes between zones if large files commit through chunk objects. Its model had no fences, old disks, handoffs or rebuilds.

## Blocks

`blocks.m` has one replica, three blocks, and a sender that may send any extent or tombstone at any time. It holds with two crashes and
checkpoints (71,755 states), and with a second upload in the blocks (223,908). All 12 broken variants fail.

The draft, "acknowledge blocks, not uploads", fails if read literally: a replica that missed unit 1 syncs a block with unit 2,
and the sender counts a prefix that the replica lacks. **The one acknowledgement lists the extents that did not count**, because of a gap or
a tombstone (`ACK_LISTS_REFUSALS`). The draft does not specify recovery. These rules are necessary:

| Rule | Without it |
|---|---|
| A replay applies tombstones **at their position in the log** (`TOMBSTONE_ORDER`) | Tombstones first: attempt 1 wrote unit 1, attempt 2 adopted it and wrote unit 2, and attempt 1 was removed. The replay skips unit 1 and loses both. Tombstones last: unit 1 was removed before attempt 2 arrived, and the replay gives it to attempt 2. |
| Each extent has its own checksum (`CHECKSUM_PER_EXTENT`) | A hole punched in one upload's extent invalidates the block, and another upload loses acknowledged bytes. |
| A replay continues past an invalid extent (`REPLAY_PAST_BAD_EXTENT`) | A punched hole is taken for a torn write, and the acknowledged blocks behind it are dropped, tombstones included. |
| The header's attempt counts even if its extent is invalid (`HEADER_STORES_ATTEMPT`) | Attempt 2 adopts a copy with a duplicate extent, which is punched. After the replay attempt 1 owns the copy, and its tombstone frees it. |
| A replay verifies each payload (`VERIFY_PAYLOAD`) | A power loss keeps the header and loses the bytes. |
| Recovery syncs the log before it reports a size (`SYNC_BEFORE_REPLAY`) | After a process crash it reports unsynced blocks, and a power loss follows. |
| An extent counts only if it continues the prefix and its attempt is uncovered (`REFUSE_GAPS`, `REFUSE_COVERED`) | The index has a prefix with a gap, or a late block restores removed bytes. |
| The index changes after the sync, and a checkpoint names the last applied block (`APPLY_AFTER_SYNC`, `CHECKPOINT_NAMES_APPLIED`) | An acknowledged block is lost, or skipped by the replay. |

So use one function to apply a block, both on arrival and in a replay. The model stores tombstones in the log. If they stay in the index
journal, each needs its log position, and with one log per sender or shard all changes of one upload need one order; neither is checked.

**Not modelled:** the quorum and incarnations (assumed from `commit.m`), the conditions of adoption (`resume.m`), Seals and hashes, forks,
fences, eviction, repair, compaction, several logs, failed syncs, liveness, and damage to a synced block, which recovery must distinguish from a torn
write. The model assumes that headers are never punched, that a torn write cannot damage an earlier block (padding), and that blocks behind
the first invalid header are never read again (a new segment).

## Chunks

Chunks are [implemented](archive-commits.md), with the alternative for handoffs that the table names. `chunks.m` is the study's model with four additions. The study's rules stand, each with a broken variant, and the additions need four more:

| Addition | Counterexample | Rule |
|---|---|---|
| Handoff | A handoff copies the known size, which chunks do not raise. The only disk copy is freed, and one lost chunk loses committed bytes. Copying up to the chunked size fails too: a record in flight commits after the handoff. | A handoff copies **every staged byte** of the leaving disk (`HANDOFF_COPIES`). This contradicts the study's "no repair copies them". Refusing records of the earlier map may be an alternative; it is not checked. |
| Rebuild | The rebuilt index lacks the attempt of a chunk. The scrub deletes that chunk while the truck continues the same attempt; the DELETE lands after the commit, and one wiped disk loses the bytes. (The model takes the old object for a receipt; a late DELETE would also hit a new PUT of that key.) | The scrub **stores the attempt** of such a chunk, and deletes only under a tombstone or an export record (`SCRUB_STORES_ATTEMPT`). |
| Fence | A chunk record commits after the erasure's last read. | A fenced replica acknowledges no chunk record (`FENCE_STOPS_CHUNKS`). |
| Fence | The read after the fence shows no known size, although chunks have committed. | That read includes the chunked size (`ERASURE_READS_CHUNKS`). |
| Old disk | None | None beyond the catch-up, which merges chunked sizes and fences in the model. |

**Limit, as in the study:** before the export, a wiped entry server and one lost chunk lose bytes that three copies would keep (`FAULT_LIMIT=2`).

**Bounds.** The additions are checked with one chunk and one attempt, for safety only: an old disk with handoffs (22,996 states), an old
disk with a fence (90,450), and a rebuild (27,303). Two chunks are checked without fallback (57,404). These configurations are too slow for
`checks.txt`. The study ran them before the additions, and they were not repeated:

| Constants | Verdict | States |
|---|---|---|
| The defaults | holds | 690,799 |
| `SIZE=1 CHECK_LIVENESS=true` | holds | 281,844 |
| `SIZE=1 ATTEMPT_COUNT=2 FALLBACK=false` | holds | 1,197,570 |
| `SIZE=1 ATTEMPT_COUNT=2 FAULT_LIMIT=0` | holds | 2,066,500 |
| `SIZE=1 ATTEMPT_COUNT=2 FALLBACK=false DELETE_CHECKS_OWNER=false` | `committed_bytes_survive` | 806,854 |

`checks.txt` checks liveness without faults. With a wiped disk (`SIZE=1 CHECK_LIVENESS=true REMOVE=false`) the extended model holds in 180,168
states, and `RESTORE_FROM_CHUNKS=false` violates `file_is_exported`; each takes about 35 s, so neither is in `checks.txt`.

**Not modelled:** time, chunk contents, forks, holds, retention, `archive move`, and chunks on top of blocks. A handoff is atomic and its leaving
disk answers. An old disk keeps its bytes and loses its records, instead of returning to a snapshot. The erasure ends at its decision. A rebuild
recovers no committed offset from chunks, and nothing checks that the chunks of an attempt that the scrub stored are deleted later.
