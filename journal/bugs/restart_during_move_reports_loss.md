# A member that restarts while its peers use another target takes their objects for lost (open)

**Found by** code review of [the fix for a rolling move](rolling_move_accepts_outdated_copy.md), and with a fast clock by its independent test.

**How it shows.** Members use different targets, a peer exports a file to the other one, and the member restarts, or had started with a fast clock.
Through it, `get` exits 1, and `remove` exits 0 and leaves the object. By the code, the same follows a scrub during the move, one typo on two members
before the first export, and an outdated copy on an empty disk whose own trucks have no later export.

**Cause.** A missing object with a missing manifest counted as "unavailable" only if that manifest was newer than the server's start.

**Fix for a member that has moved.** It stores the time of the change. If it starts within 7 days of that, the check covers every manifest
except those of an accepted loss, so no two servers' clocks are compared.

**Cost.** Until a start after those 7 days, an object that is really lost with its manifest gives exit code 75 until the scrub, and each removal needs a HEAD.

**Why it is open for the other members, and for the scrub.** They see the same as after the archive was restored from a backup. Without the bound, every such
loss would block removals and hide behind exit code 75 until the weekly scrub. Telling them apart needs a new peer request, by which a
member asks the others whether their targets have the object; release 0.2.0 could not answer it. That was not built.

**Test.** `test_a_moved_member_denies_no_file_after_a_second_restart`, which failed without the fix, and the expected failure of
`test_an_unmoved_member_denies_no_file_after_a_restart`.

**Also shown by** `archive/fast_clock_disables_split_archive_check.py`.
