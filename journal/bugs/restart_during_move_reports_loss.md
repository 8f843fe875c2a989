# A member that restarts while its peers use another target takes their objects for lost (open)

**Found by** code review of [the fix for a rolling move](rolling_move_accepts_outdated_copy.md).

**How it shows.** One member has moved to a copy of the archive, a peer exports a file to the former target, and the member restarts again.
Through it, `get` exits 1. By the code, `remove` then leaves the object, and the same follows a scrub during the move, one typo on two members
before the first export, and an outdated copy on an empty disk whose own trucks have no later export.

**Cause.** A missing object with a missing manifest counts as "unavailable" only if that manifest is newer than the server's start.

**Why it is open.** For an older manifest, the member sees the same as after the archive was restored from a backup. Without that bound, every such
loss would block removals and hide behind exit code 75 until the weekly scrub. Telling them apart needs a new peer request, by which a
member asks the others whether their targets have the object; release 0.2.0 could not answer it. That was not built.

**Test.** The expected failure of `test_a_moved_member_denies_no_file_after_a_second_restart`.
