# Catalog segments

**Problem.** Every recovery read every record ever saved. With a million files, a study of 0.2.1 measured 300 s for a refill, 318 s for adding a server,
501 s for a rebuild and 74 s for a fleet-wide `list --since` without a match; the fleet saves 11 million a day. The study rejected shipping index
tables (helps only the refill), RocksDB (the same growth), PostgreSQL (a second replicated system) and Parquet (a large dependency).
[holds-and-segments.md](holds-and-segments.md) has the models' rules; this entry has what was built, and where it differs.

## Design

A version's state is the merge of its index record and its segment entry. States only grow, so no step has to be atomic with another.

- `CheckpointPass` runs twice per `catalog_delay`. For its own trucks it writes every *settled* state (exported as a copy, or removed and purged, with no
  pending event) to segments, however young, and every other state that may have a manifest entry to a new manifest.
- Dropping is each replica's own decision: the record is included, old enough, without bytes and without work. `CatalogReconciler` also merges the
  segments' state into a stale record, so that an old disk does not start repairs of erased files.
- `PageBuilder` merges segments into every quorum listing, and so into `get`, `remove`, `erase`, retention, holds and the exporter's reads. A deletion
  commits the whole state, which returns the record to the index. There is no second path that expires segments.
- A key is in one segment, of at most 16,384 entries, which is rewritten when the key changes. Segments and blocks carry a few time ranges, and so does
  the root's record in the index.

| Draft | Built | Why |
|---|---|---|
| A manifest is deleted once each entry is found in a root; horizon objects | A checkpoint claims stream cursors for its partitions; the horizon is their minimum | No manifest is read again, and no segment for each of its entries |
| A rebuild lists each truck's roots | A checkpoint has its trucks' roots | One GET per server instead of a LIST and a GET per truck |
| Only records older than the delay enter segments | All settled ones | The cursors can then be current; a younger record would need its manifest. It also means that `list` needs the archive from the first checkpoint on |
| Later changes go to later segments | The segment is rewritten | With two entries for a key, skipping a segment by time can hide a tombstone |
| Retention expires whole segments | Per record, through the one deletion path | Holds, locks and events need no second implementation |
| Grants use the root's highest ordinal | They look up the name, and use that only after 1 s without an answer | One agent ordinal would limit every name of the truck to 16,383 steps |
| A suffix on every key once a name is forgotten | A hash of the name and the content stays, and acts as a removed sibling | Other files keep their documented keys |
| An expired set of ordinals | A hash of the name and the upload id, with the tombstone | `send` counts per name. Confirming a guess needs the random id or the content |

`models/checkpoint.m` (1,112,080 states, six broken variants) has the new rules. I had required a merge from both peers before a checkpoint. The model
showed that one checked peer suffices, so a server that is down stops only the partitions that it is first for. The checkpoint also confirms the map:
its cursors may come from another server's checkpoint, and cover entries that only the replicas of a later map have. That is argued, not modelled.

## Defects found while building it

| Found by | Defect |
|---|---|
| Reading | A replica that had dropped a cancelled intent would have accepted an older ballot. An intent's request now merges the segment's entry first |
| Reading | A write-back could read a record after its drop under a later root, and answer "absent". Replies carry the root's number, and the page is read again |
| Simulation, retention seed 48 | A forgotten version lost its ballots, so they started again below those of an old disk. The anonymous entry keeps the intent |
| Simulation, seeds 101 and 158 | Each checkpoint gave an unrepairable version a new manifest reference, which restarted its repair for ever |
| System test | A dropped record looked like one that a previous process might still be writing. Its later tombstone was purged repeatedly for five minutes |
| System test | For a forgotten version, a listing returned only the anonymous tombstone. An old disk's export record was then never marked as deleted, and its name returned to a manifest in each pass |

An independent test found three more:

- **A forgotten name started its ordinals again**, so a webhook's consumer kept the deleted version as the latest. The root's highest removed ordinal as a floor
  would put every name into an agent's epoch, with its 16,383 steps. An anonymous entry now has the highest ordinal for 24 bits of the name's hash.
- **A move kept an erased object** if the copy outlasted the name. I had noted that as a limit, but the copy of a large archive takes longer than 14 days.
  Hashes of the deleted keys stay, and `verify` compares the truck's listing with them.
- **The second copy of a move replaced a root** with one of the same number that the former archive had and nobody had committed. The first root at a
  new location now skips to the next multiple of 2^32. `models/root.m` has one archive, and does not check this.

## Waste in the scrub

It purged every tombstone in every pass (116 LISTs a second per server in the study), and read a manifest once for each of its entries. It now purges the
tombstones that have changed since its previous pass, and remembers the entries of each manifest. A tombstone that leaves the index earlier is purged once more
by the checkpoint. In S3 it compares a segment's entries with a listing, and checks only the objects that differ.
The sweep of 0.2.1 is gone with the streams; the one read after an upgrade keeps its position. `AgeMerger` still reads the whole
index after a start, which now has a day or two of records. None of these gains was measured alone.

## Measurements

`benchmarks/history_cost.py`: three servers, 12,000 trucks, generated records without objects in a directory in `/dev/shm`, so no request has the latency
of S3. One run each, of an `-O1` build at a load average of about 100 on 32 cores. The active data was 20 files. Every list checks its count.

| | 10 million | 100 million | Target | 0.2.1, 1 million (the study) |
|---|---|---|---|---|
| Rebuild, s | 8.4 | 6.7 | 120 | 501 |
| Refill, s | 2.3 | 2.4 | 120 | 300 |
| Adding a server, s | 3.1 | 3.0 | 300 | 318 |
| Index files of a server, MB | 13.3 | 17.2 | ratio 1.5 | about 1,000 |
| One truck's hour, s | 0.13 | 0.06 | 0.2 | |
| The fleet after its last recording, s | 0.88 | 0.71 | 5 | 74 |
| The fleet in a night without recordings, s | 0.72 | 1.72 | 5, ratio 1.5 | |
| One truck's 833 and 8,333 files, s | 0.07 | 0.36 | | |

The night misses the ratio. A root's record has eight time ranges, and 100 million records span ten days, so that query reads the 12,000 root objects;
in S3 its first run would take longer. With 100,000 real files and a stub of S3, a refill took 1.8 s and a rebuild 1.4 s, against 1.2 s and 0.5 s with
10,000. That history also has six times as many trucks, and every server commits every root in a rebuild. A second run gave 1.3 s and 0.7 s, against 0.9 s and 0.6 s.
The rate of retention over segments, and the monthly cost of requests, are not measured.

Of the simulation's cluster and retention seeds, 70% draw a `catalog_delay` of 50 ms to 20 s. With fleet-wide lists that skip the segments, 4 of 20 seeds fail.

## What remains

- Deleting a manifest in S3 takes a HEAD and two listings, as any object does, although it has no parts.
- Each export looks its name up in every segment's filter. A truck with two years has about 40 indexes of 35 kB (calculated), so the cache holds fewer
  trucks than a server replicates. Names cannot go into roots, which are never deleted.
- Cursors of finished streams stay in every checkpoint and on every disk, up to 100,000.
- Abandoned prefixes, lost objects and holds stay in the index, and are written to a new manifest in each pass.
- Retention rereads every block that has an old entry which no rule deletes.
- A first replica that is down writes no checkpoint, so no manifest is deleted until it returns or is replaced.
- Without eviction nothing leaves the index, and erased names stay.
- The 24 bits of a forgotten name's hash are evidence for a guessed name, strong where a truck has had few names.
- The night's query cannot keep its ratio with a record of bounded size: two years have 730 nights for each truck. Its cost is one root object per truck once the history
  exceeds the eight ranges, and then grows only with that object. More ranges would move the step beyond the benchmark's ten days and change nothing else.
