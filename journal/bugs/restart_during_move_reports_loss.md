# A member that restarts while its peers use another target takes their objects for lost

**Found by** code review of [the fix for a rolling move](rolling_move_accepts_outdated_copy.md), and with a fast clock by its independent test.

**How it showed.** Members use different targets, a peer exports a file to the other one, and the member restarts, or had started with a fast clock.
Through it, `get` exits 1, and `remove` exits 0 and leaves the object. By the code, the same follows a scrub during the move, one typo on two members
before the first export, and an outdated copy on an empty disk whose own trucks have no later export.

**Cause.** A missing object with a missing manifest counted as "unavailable" only if that manifest was newer than the server's start.

**First fix, for a member that has moved.** It stores the time of the change. If it starts within 7 days of that, the check covers every manifest
except those of an accepted loss, so no two servers' clocks are compared.

**Cost.** Until a start after those 7 days, an object that is really lost with its manifest gives exit code 75 until the scrub, and each removal needs a HEAD.

**Fix.** [The location is a replicated register](../archive-location.md), and `haul archive verify` checks every record.

**Test.** `test_a_member_with_the_former_target_denies_no_file`.

**Also shown by** `archive/fast_clock_disables_split_archive_check.py`.
