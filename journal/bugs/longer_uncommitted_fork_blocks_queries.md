# The uncommitted side of a fork is the longer one (open)

**Found by** `models/fork.m` and the tests of [the repair's choice of a source](repair_copies_uncommitted_fork.md). It needs restored agent state
that sends two contents of a version that is never sealed, and an uncommitted content at least as long as the committed one.

**After a handoff**, both committed copies survive, but `get --partial` is unavailable. The receiver must treat the longest known size as committed, and can never store it.

**After the loss of one of the two committed copies**, two disks differ, and nothing on them says which content the lost disk had. The same two disks result from
a history in which the longer content was committed. Repair takes the longer one, and `get --partial` then returns it; the shorter one stays on its disk until an eviction or a handoff. Before the
choice of a source, this happened whenever that disk replied first, and otherwise the version became unavailable. A handoff does the same if one committed copy is silent.
These are the `limit` lines of `fork` in `models/checks.txt`.

**Option, not built.** Replicas could store the committed size with its prefix digest. That decides both cases, except for the last commit before a fault.

**Workaround.** Remove that version.

**Test.** `ForkTest.HandoffCopiesTheContentOnWhichTwoServersAgree` covers the handoff with `forked_size=90000`.
