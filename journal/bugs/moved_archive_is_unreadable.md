# An archive copied to the data directory's device cannot be read

**Found by** an independent test of the connectors.

**How it showed.** After `cp -r` and with `trust_directory`, `get` of every evicted file exited with 75.

**Cause.** The copy changed each tag, so a read started a check of the object, and every check required an external target.

**Fix.** The check for a read accepts an intact object on any target and commits its tag. The checks before an eviction and before a completion
without bytes still require an external target.

**Not changed.** If the object is missing there, `get` and `remove` exit with 75. Such a directory cannot be told from a mount point in which
`trust_directory` once started an archive, so a success could leave the object on the unmounted disk. On another device both give a final answer.

**Cost.** None.

**Test.** `ObjectReadTest.ReadsAMovedObjectFromATargetThatIsNotExternal`. The rest:
`tests/known_issues/connectors/missing_object_of_moved_archive_is_unavailable.py`.
