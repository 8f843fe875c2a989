# A reused upload id replaces a cataloged version's Seal (open while the archive is down)

**Found by.** The cluster simulation, seed 7120372 at 756808c0: "completed with two Seals".

**How it shows.** An agent's restored state reuses an upload id for other bytes, after that version's record has left the index. The replicas complete it.
The later Seal then wins the merge, so the earlier content is no longer listed, although its object stays in the archive.

**Cause.** A replica looked a version up in the segments only for an old ordinal, a `send` or a resumed upload, to keep the archive off the path of new files.

**Fix.** Every absent record of a truck with a root is looked up. With the segments' filters in memory that reads nothing; otherwise the file waits up to 1 s.

**What stays open.** If the lookup fails, the upload continues, as it must for a new file. Nothing in an Open tells a new id from a reused one. An agent
could say that it created the id in this run, and the servers could refuse the others meanwhile; agents of 0.2.1 cannot.

**Until then** the default `catalog_delay` is 100 years in place of a day, so only tombstones leave the index. Restore `24h` with the fix.

**Test.** `CatalogedSealTest`; its second test expects the failure.
