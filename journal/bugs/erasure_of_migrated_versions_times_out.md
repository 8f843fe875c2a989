# `erase` of files from release 0.1 timed out

**Found by.** Independent test of the operator's tools.

**How it showed.** On MinIO, erasing 1,500 files that 0.1.1 had exported was unfinished after 90 s. Release 0.2.0 took 6 s.

**Cause.** Before it deletes a key of release 0.1, each purge looks for another cluster in the archive. It listed a whole page of `.haul/index/` to
read one key, and the erasure itself adds manifests.

**Fix.** That search requests one key (`Target::list_first_object`). The same erasure then took 23 s on a busy machine.

**Rejected.** Caching the result: an outdated "not shared" would delete an object that another cluster relies on.

**Cost.** Each such purge still makes up to four small listings for that search. A directory target still reads a page.

**Test.** `test_the_removal_of_a_migrated_version_lists_no_whole_page_of_manifests`, which failed without the fix.
