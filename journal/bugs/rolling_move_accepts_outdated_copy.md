# A rolling move during uploads accepted an outdated copy of the archive

**Found by.** Independent test of [the check of archive copies](incomplete_archive_copy_is_accepted.md).

**How it showed.** During a rolling restart to a new `prefix`, one member exported a file to the old prefix, and a moved member then exported another to the new one.
Some later members accepted the copy. `get` of the first file exited 1, and `remove` exited 0 and left its object. Deleting the old archive lost the file.

**Cause.** The check required only the highest manifest key. That manifest was written to the new target, so it hid the former target's newest one.

**Fix.** The former target's newest manifest is required independently of the local records. The last member to move thus refuses the copy until it
has every export of the old prefix.

**Second fix.** While members use different targets, each took the others' new objects for lost, and confirmed their removal. Before either answer,
a member now looks for the version's own manifest (`split_archive.h`). If the target lacks the manifest and the object, the answer is "unavailable",
and a replica with the right target purges the version.

**Rejected.** Requiring that manifest always. An archive that was emptied, or whose loss was accepted, would block removals and hide losses until
the weekly scrub. The check therefore covers only manifests from after the server's start, in a cluster whose target still has its owner object.
Versions of release 0.1 without a manifest, and removals before the first manifest, are not checked; a late export deletes its own object.

**Cost.** A few more listings of the former target at a move. One HEAD for each removal of a file that was exported since the server's start.
If an archive loses such an object and its manifest, but not its owner, `get` and `remove` exit with 75 until a restart or the scrub.

**Limit.** [A restart of a member that has not moved](restart_during_move_reports_loss.md) ends this check for the earlier exports.

**Test.** `test_a_rolling_move_refuses_an_outdated_copy` and `test_a_moved_member_denies_no_file_of_the_former_target`, which failed without the fixes,
and `test_a_cluster_reports_an_object_that_was_lost_with_its_manifest`.
