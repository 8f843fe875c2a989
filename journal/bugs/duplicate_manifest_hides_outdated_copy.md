# A manifest in both targets made a member accept an outdated copy of the archive

**Found by.** An intermittent failure of `test_a_rolling_move_refuses_an_outdated_copy` in a loaded CI run.

**How it showed.** During a rolling move, a member accepted a copy that lacked several exports of the former target.

**Cause.** [The check](rolling_move_accepts_outdated_copy.md) required one manifest of the former target, the newest. The index journals of the failed run
show that a moved and an unmoved replica had both exported the last file. Their manifests had the same content and second, and so the same key,
which was thus in both targets. By the code, a replica exports again if the writer's commit has reached its disk, but not yet the two disks that it reads.

**Wrong guesses.** A stored location that was not yet durable, an error in the listing of the former target, and an object that was taken for lost.

**Fix.** The former target's 16 newest manifests are required.

**Cost.** At a move, 15 more HEAD requests, and listings further back until 16 manifests are found.

**Limit.** The check remains a sample. If the former target is unreadable, each member still requires only one manifest.

**Test.** `test_a_copy_with_only_the_newest_of_the_later_exports_is_refused`, which failed without the fix. The repeated export, which is harmless, also
broke a premise of `test_a_moved_member_denies_no_file_of_the_former_target` once. That test now sends another file if both targets have the object.
