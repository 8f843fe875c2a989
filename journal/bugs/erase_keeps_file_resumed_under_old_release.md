# A file that release 0.1 had resumed could never be deleted

**Found by** an independent test of the operations, `operations/erase_keeps_file_resumed_under_old_release.py`.

**Cause.** That release began a new generation after it had evicted a prefix, and every earlier generation migrates to a tombstone that
keeps objects.

**Fix.** If the archive has a prefix of each earlier generation, and a later generation completed under release 0.1, the purge takes them
for resumptions and deletes the objects.

**Cost.** An object that a removal under release 0.1 left is deleted too if its generation also has a prefix, the file was sent again under
that release, and it is now removed again.

**Test.** `MigratedPurgeTest.DeletesAResumedFileButNotOneThatARemovalHasKept`.
