# The archive as a replica that can fail

This replaces the verification, manifest and rebuild decisions of `export.md`. Its rule for directories and its checksum
lists stand.

## Problem

Release 0.1 trusted an export record for ever, and each server acted on its own record. Reproduced on 0.1.1:

- The archive lost an object, the agent offered the file again, was told "saved" and deleted the last copy.
- A returning replica evicted the last intact copy after reading one byte of an altered object.
- An object in an unmounted mount point counted as a copy, so replacing three hosts in turn lost the file.
- A returning replica exported a file that had been removed meanwhile.
- A server with an empty disk denied exported files, and a later rebuild made old versions the latest.
- Two clusters in one bucket imported each other's records and tombstones.

## What the models dictate

`models/archive.m` and `models/evict.m` were written first. Each of these rules has a counterexample there:

| Rule | Where |
|---|---|
| Select a key only from what two current replicas report, tombstones included | `plan_complete_object` |
| The suffix has the ordinal, or a late DELETE hits the object of a file that was sent again | `make_attempt_key` |
| Take the eviction's ticket before the read and the check | `VersionExport::start` |
| A PUT only creates, or replaces the tag that was found damaged | `ObjectWrite` |
| Delete derived keys too, and let the scrub repeat it; an exporter never deletes its own late object | `plan_deletion` |

The models leave out prefixes, kept objects and the merge of "lost". Those were settled by argument:

- **Lost** keeps the record's revision and wins over "verified"; a rewrite, or a check that finds the object again, raises
  the revision. A stale loss then cannot undo a repair. A loss is recorded only on an external target, since an empty mount
  point proves nothing, and a HEAD that fails is followed by a GET, since only a body tells NoSuchKey from NoSuchBucket.
- **A prefix's key** cannot be derived, so the purge lists it. A listed key may belong to an attempt that began after the
  read, so it reads again. Format 1 named a checksum list by its content, so equal prefixes of two files shared one, and
  deleting it would have destroyed the other. The list now ends with a hash of the version and attempt. That makes both keys
  unique without changing their documented form; a new field in the key would have broken its parsers.
- **The documented key is kept** if its version has any keeping tombstone, or, when nobody has recorded it, if any version
  with that hash has: format 1 tombstones have no export record.

## Options

| Decision | Rejected | Reason |
|---|---|---|
| A second cluster exports below `.clusters/ID/`, with a warning | Refusing to export | Release 0.1 let independent servers share a prefix. After the upgrade all but one would fill their disks, and could not change the prefix without losing their evicted objects. Separate keys give the same isolation |
| | Separate manifests only | `remove` in one cluster would delete the documented key of the other |
| Manifest keys ascend with time, and a single server lists those after its last one at each start | Keys by hash, as in format 1 | A single server that is restored from a backup has no peer to tell it. It would reuse ordinals, and a later rebuild would let an old tombstone cover a new upload. Comparing completion times in the rebuild could save that file, but not the order of versions |
| That start waits at most 5 s | Waiting until the archive answers | Every restart during an outage of S3 would stop uploads. The price: a restored backup and an outage together are not covered |
| An empty disk waits for the archive without limit | The same 5 s | It cannot tell a new installation from an unmounted disk |
| `archived_attempt` and `purged_attempt` are replicated | A local flag | All three replicas would write every manifest, and a backlog that waits for the webhook could not be told from one that needs a manifest |
| The delivery of an event is added to a manifest, without waiting for it | Marking every restored completion as delivered, as format 1 must | That drops the undelivered events with the disk. Losing this entry only repeats an event |
| A verified write is the check for the writer's own eviction for 5 s | A HEAD after every PUT | It would double the requests. The model allows any delay between a check and the eviction; the limit is for a manifest that hangs |
| The scrub compares only the size of a migrated S3 object | Reading it once to learn its ETag | A year of this fleet is over 10 PB. An eviction or a completion still reads it |
| An event of a removed file is sent, with `removed` | Dropping it | The truck was told "saved" |
| Callbacks | C++20 coroutines | The store and the coordinator take callbacks and may drop them, which would need a scheme to destroy suspended frames |

## What the simulation found afterwards

All 62 scripted tests of the first version passed, and so did the reproductions. Random seeds then found these:

| Fault | Cause | Change |
|---|---|---|
| A saved file had no readable copy | A new attempt completed on an older attempt's object while a tombstone for that attempt was in flight. Nothing was deleted, but the code ignores objects of covered attempts, and the model had let reads use them | The attempt that relies on an object becomes its owner, and the owner is merged as a maximum. With the stricter property the model fails after 6,058 states; with `RAISE_OWNER` it holds (198,077 states, and 1,830,986 for three attempts) |
| An event was never sent | A prefix with every byte was evicted before the Seal arrived. It counted as a copy, so nobody had bytes to write the complete object from | For a complete version, repair does not count a prefix's object |
| The archive looked shared | After a restart, a manifest was written before the cluster id was known. The first guess was the clock | The writer waits for the id |
| A prefix was not exported for hours | The clock had been set back, so its last growth lay in the future | The idle time is then measured on the monotonic clock |
| A lost prefix was not noticed | The scrub left objects with a local copy to the eviction's check, which need not come | It checks them too |

Two seeds were faults of the audit. It took another version's object with the same bytes for a finished export. And it
expected "damaged" where the last copy was on unreadable sectors, which may become readable again. The simulation had also
kept the default `export_delay`, so no replica had ever taken over during a fault; it now draws one from 1 ms.

## Manifests can be lost too

The first scrub skipped them, so a lifecycle rule on `.haul/` removed the means of a rebuild without any sign.

| Option | Why not |
|---|---|
| List the manifests and verify each against its key | Finds a damaged one, but neither a missing one nor the versions that either held |
| Each writer keeps a list of its manifests | The list is lost with the disk, which is the case that manifests exist for |
| Write the whole index again in each pass | Needs no check, but grows without limit unless old manifests are deleted, and no server holds all that one contains |

So a version's state names its latest manifest, in 46 bytes. The scrub reads that manifest and asks the question that matters:
would this entry restore the record? If not, it writes the committed state again. Records from before this change name none, and
get one in the first pass. References are ordered by a revision, since sequence numbers come from different servers' clocks. A
damaged manifest is left in place, as other versions may not have been visited yet; a rebuild still reports it.

## Ranges of a file in a directory

A ranged download returned bit rot with status 206: the tag of a file is its size and time, and only a reader of the whole file
compared the Seal. A checksum list for every object would double the files and cover no existing one. The first range therefore
hashes the file once and caches the hash state after each block, which then verifies each block as it is read. `haul get` and a
whole download compare the Seal themselves and skip that pass, which would delay 8 GB beyond their timeout.

## Not covered

Corruption inside S3 that keeps the ETag passes a check; `get` still detects it.

Open: in about one seed of 20,000, the last copy of a lost object stays on a drained server and is not returned (seed 53582 at
commit 0d4371d). The guess that the read before its offer fails was wrong: offering after a failed read changed nothing.
