# A reused upload id replaces a cataloged version's Seal

**Found by.** The cluster simulation, seed 7120372 at 756808c0: "completed with two Seals".

**How it shows.** An agent's restored state reuses an upload id for other bytes, after that version's record has left the index. The replicas complete it.
The later Seal then wins the merge, so the earlier content is no longer listed, although its object stays in the archive.

**Cause.** A replica looked a version up in the segments only for an old ordinal, a `send` or a resumed upload. The first fix looked up every absent record,
for up to 1 s before each new file, and continued if that failed. It assumed that nothing in an Open tells a new id from a reused one, so `catalog_delay` was off for a while.

**That assumption was wrong.** `sends_unchecked_data` is set only in the first Open of an id that the process has just drawn, and `checks_order` only until an agent has accepted
an Opened. Agents of 0.2.1 send both. That gives three origins (`ingest::IdOrigin`):

| Origin | Replica |
|---|---|
| New | Admits it without a lookup if its ordinal is above the root's, and notes the root's number in the state |
| Own: derived, a stream's, or drawn or accepted earlier in this run | As before |
| Stored | Needs a Seal in its record, that note for its own root, or a lookup |

The pass that follows each root renews the note of every unfinished record, so a restarted agent resumes while the archive is down. If a stored id has no proof and two current
replicas have no record, the entry server reports a mismatch, and the agent draws a new id. Nothing was committed, so that costs one round trip.
It would repeat a file whose completion the agent missed over a day ago, so the root keeps its 16 highest ranges of ordinals without a completion, and any other ordinal waits.

| Rejected | Why |
|---|---|
| Any record in the index is a proof | A replica that missed the completion, or the root, spreads a record without the Seal (`PROOF_NAMES_ROOT`). The old test for "all its ordinals are above the root's" had the same hole, with the archive up |
| The merge keeps both Seals, and renames one version | A listed id would change, at six merge points, and a log's committed bytes would first be dropped as mismatched |
| The granted epoch shows restored state | Not a backup from within the last run |
| A filter of all ids in the root | 10 bits per record in every index, for ever |
| Check at the Seal, where a derived id shows | A followed log would need a new id after its bytes have left the truck |

**What waits for the archive,** if the truck's filters are not in memory either: a file that may be saved; a resumed one if the archive failed between a root and its pass,
or if it first opened below the root's ordinal during the outage; and the files of an agent of 0.2.1 whose state is unwritable, which derives its ids and cannot say so (`has_own_id`).

**Tests.** `models/reused_id.m`, `CatalogedSealTest`, `CatalogTest.EachRootRenewsTheProofThatAnUnfinishedUploadHasNoSeal`, and `test_restored_agent_keeps_a_cataloged_version_while_the_archive_is_down`.
