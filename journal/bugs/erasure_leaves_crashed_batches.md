# Erasure left the batches of release 0.1's crashes

**Found by** the developers, in [the design of erasure](../erasure.md).

**Cause.** A crash can leave a batch that is synced but not indexed. Release 0.2 records each open segment's end, and frees the rest at the
next start. Release 0.1 did not, so such bytes stayed until their whole segment was free.

**Fix.** A migrated store scans its extents once, in the background, and frees what follows the last one of each closed segment.

**Cost.** One scan of the index, and one sync per segment.

**Test.** `FormatTest.FreesWhatACrashOfFormatOneLeftAfterASegmentsLastExtent`.

**What stays.** A tombstone keeps its version's name, size and hash. Its key is how a replica that was absent, a late write or an old manifest
learns of the removal, and nothing bounds how late those come. Forgetting it would let erased content return. Hiding the name needs keys that are
hashes, which is a new format for the index, the manifests and the peer protocol, and ends listing by prefix.

An independent review agreed that a tombstone must stay, but called its plain name a cost, not a necessity: only tombstones would
need hashed keys. That was not tried.
