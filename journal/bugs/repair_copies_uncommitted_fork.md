# A new replica copies the uncommitted side of a fork (open)

**Found by** a random cluster seed, once [the uptime's timer](../proven-age.md) had shifted its schedule. The seed had no clock fault and no erasure.

**How it showed.** Restored agent state had sent two contents of one log, which was never sealed. One replica had 70,090 bytes of one, and two servers had
98,028 bytes of the other. A wiped replica then fetched the shorter one. The handoff that was draining one of the two waited for good, with
"has different bytes on two replicas". Without a handoff, `get --partial` stays unavailable. No byte is lost.

**Cause.** Repair reads from any one source, and only a Seal selects between two contents; see [the earlier fix](forked_replicas_return_different_ranges.md).

**Options, not built.** Ending the handoff with the leaving server as a former holder would leave the version unreadable. Comparing two sources in each repair doubles its traffic, and
fails when only one source answers. Dropping the shorter copy changes a rule of commits, since that copy may have been acknowledged, so it needs a model first.

**Workaround.** Remove that version.

**Test.** `ForkTest.WipedReplicaRegainsTheCommittedContent`, an expected failure.
