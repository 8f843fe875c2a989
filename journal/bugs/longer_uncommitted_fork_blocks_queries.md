# A repair made the uncommitted side of a fork look committed

**Found by** `models/fork.m` and the tests of [the repair's choice of a source](repair_copies_uncommitted_fork.md). It needs restored agent state
that sends two contents of a version that is never sealed, and then the loss of one of the two committed copies.

**Cause.** Two disks differ, and nothing on them says which content the lost disk had. Repair took the longer one, two replicas then agreed, and
`get --partial` and the export of the prefix returned it. The copy was counted as a second vote, although it only repeated the first.
Preferring the shorter content is wrong in the mirrored history.

**Fix** (`models/provenance.m`). A replica that may have lost bytes, because it is not current or its catch-up showed a longer prefix, compares all
sources and stores the outcome with its copy: confirmed, unconfirmed (a source was silent or unreadable) or disputed. A query accepts two confirmed copies that agree. Otherwise every
source must answer, none may be disputed, and each must have the same bytes or none. A dispute spreads to later copies, so it outlasts a handoff
that frees the other content. A truck's next append confirms the copy, and a Seal makes the question void. The repair itself copies what it did before, so handoffs end.

**Rejected.**

- Storing the committed size and digest on the replicas. It restores the answer in most forks, but not for the last commit before the fault, so it needs
  the rule above anyway. It would also cost a message and a record after each upload's last commit.
- Marking every copy that comes from one source. The write-back after one server's death would then make the version unreadable.

**Cost.** After a start or in a handoff, each missing range of an unsealed version is fetched from two sources. After the loss, a fork is unavailable also if the committed content is
the longer one, where the answer used to be right by chance. A copy that was repaired while a source was silent needs all three replicas for a query, until the next append.
A handoff beside a longer uncommitted copy keeps both committed copies, but the query stays unavailable. Removing the version ends all of these.

**Tests.** `ForkTest.QueryAfterAWipeNeverReturnsTheUncommittedContent` replaces `WipedReplicaRegainsTheCommittedContent`, which asserted the guess.
`CopyThatWasRepairedWithoutOneSourceIsReadable` covers the availability.
