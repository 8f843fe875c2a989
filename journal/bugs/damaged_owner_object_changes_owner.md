# Any cluster replaced a damaged owner object

**Found by** code review.

**Cause.** The former owner then had a root of its own, so its removals kept its earlier objects.

**Fix.** A cluster writes the owner object only if it has nothing below its own root, and every other cluster with manifests has something
below its root.

**Cost.** A few listings when an archive is first claimed. If that cannot be decided, nobody is the owner, and removals name the objects
that they keep.

**Test.** `RebuildTest.OnlyTheFormerOwnerReplacesADamagedOwnerObject`.
