# Two names shared one object in a case-insensitive archive

**Found by.** Independent test of the connectors, by reading; then reproduced on exFAT.

**How it showed.** `clip.mp4` and `CLIP.mp4` had equal content and were evicted. After `remove clip.mp4`, `get CLIP.mp4` exited 1.

**Cause.** Their keys differ only in case, so the directory holds one file.

**Fix.** A key contains the hash of its content, so sharing is harmless until a deletion. Where `.HAUL` resolves, `ObjectDirectory`
creates an empty reference file for each key that it writes or verifies, and deletes the object with the last one. Another server may
add a reference meanwhile, so a deletion renames the object, lists the references again, and then deletes or restores it.

**Rejected.** Refusing such a directory stops every archive on SMB. Escaping capital letters changes the documented keys.

**Cost.** One empty file for each object, only on such file systems, and one `access` for each request on all others.

**What remains.** An object of an earlier release has no reference until the scrub has checked it once. Refusing to delete such an object would stop its removal for good, since no scrub
checks a removed version, and one reference does not show that the other name has its own yet. The spelling on the disk names only the first writer, whose removal is the harmful one.

**Test.** `CaseInsensitiveDirectoryTest.*`, of which `KeepsASharedFileFromBeforeTheReferences` is an expected failure.
