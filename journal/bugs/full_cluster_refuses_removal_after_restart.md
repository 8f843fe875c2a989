# A full replica never became current after a restart

**Found by** an independent test of the core, `core/full_cluster_refuses_removal_after_restart.py`: after a rolling restart of three full
servers, `get`, `list` and `remove` exited with 75. It was a regression of [the fix for refused uploads](full_disk_refuses_removal.md).

**Cause.** That fix divided merges into two kinds, and misjudged three. It refused the merges of a catch-up and the fences of versions without a
copy, and let tombstones without a copy exhaust the reserve. A catch-up also ended at the first page with a refusal.

**Fix.** Each kind of merge that frees no space on this disk leaves a fraction of the reserve unused:

| Merge | Leaves |
|---|---|
| Uploads, and anti-entropy of a current replica | 50% |
| Catch-up of a replica that is not current | 30% |
| A tombstone without a copy | 25% |
| A fence without a copy, which needs every replica | 8% |

Merges that are not yet durable count by their estimated size, since one page of a catch-up can exceed the reserve. A catch-up continues
after a refusal for space, so it reaches later tombstones. Such a pass neither advances the cursor nor makes the replica current.

Exempting the catch-up from all limits was rejected: a long absence would exhaust the reserve before the first tombstone.

**Cost.** A full replica that is not current rereads all missed changes in each pass. No format or protocol changes.

**Remaining limits.** The reserve is finite. A full replica that has missed more than fits in 20% of it stays unready until a removal,
an eviction or the operator frees space. With two such replicas, only the operator can. After about 200 separately written fences
without a copy, `erase --older-than` fails for incomplete versions; `remove` still works.

**Test.** `FullClusterTest.FullReplicaCatchesUpAfterARestart`.
