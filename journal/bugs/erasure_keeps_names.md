# Erasure keeps names, sizes and hashes (open without eviction)

**Found by.** Code review (RS21).

**How it showed.** After `erase --yes`, the name and SHA-256 remain in the index journal and in the archive's manifests.

**Cause.** A tombstone has the key of its version, and must outlast every old disk and backup.

**Why it stayed open in 0.2.** No fix fitted its formats and promises.

- Forgetting the tombstone lets a late write bring the erased version back (`erasure LATE_MESSAGE=true` in `models/checks.txt`).
- A tombstone under a hashed key means nothing to a 0.2.0 replica, which would keep and serve the content. Every release needs the plain
  name and hash after the erasure: the scrub derives from them the key of an object whose PUT arrives late (X6), and an undelivered event
  contains both (X7).
- Either way the earlier manifests keep the name. Each holds many versions and has its hash in its key, and a version records only its
  latest one. An erasure would have to read every manifest, and replace some while a rebuild may be listing them; that rebuild would
  miss the other versions in them.
- A server must recognize the name when an old disk presents it, so whoever has the disk could still confirm a guessed name.

**Fix.** Checkpoints delete whole manifests, and a tombstone in the [catalog](../catalog-segments.md) loses its name after at most 14 days. Hashes
of it stay, among them 24 bits of the name's own. Without eviction there is no catalog, and the names still stay.

**Test.** `test_erasure_forgets_the_name_and_the_hash`. It replaces a script that looked directly after `erase`, and so demanded more than the 30 days
of the design; it waits with a `catalog_delay` of 0, and also searches the decompressed segments. It erases directly after the eviction, and also a record in a segment.
A variant with a restart after `erase` kept the name for its whole 60 s, as a tombstone from before a start waits five minutes for late writes.
`test_erasure_forgets_the_name_and_the_hash_without_eviction` is the expected failure.
