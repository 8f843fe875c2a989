# A new replica copied the uncommitted side of a fork

**Found by** a random cluster seed (1 of about 760), once [the uptime's timer](../proven-age.md) had shifted its schedule. The seed had no clock fault and no erasure.

**How it showed.** Restored agent state had sent two contents of one log, which was never sealed. One replica had 70,090 bytes of one, and two servers had
98,028 bytes of the other. A wiped replica then fetched the shorter one. The handoff that was draining one of the two waited for good, with
"has different bytes on two replicas". Without a handoff, `get --partial` stayed unavailable.

**Cause.** Repair took the first reply, and only a Seal selected between two contents; see [the earlier fix](forked_replicas_return_different_ranges.md).

**Fix** (`models/fork.m`). The repair of a version without a Seal takes bytes on which two sources agree, and otherwise those of the longest copy. It frees nothing.
With two sources neither can be outvoted, so the first that has the needed size is used, at no extra cost. A background repair waits about 15 s for a
slow source, and an urgent one 2 s. A copy that has refused the selected bytes tries every source. A handoff whose receiver has met a fork ends once it has as many bytes as the leaving server.

**Rejected.**

- Dropping the shorter copy: the model loses committed bytes (`DROP_SHORTER`).
- The longest copy alone: a handoff then always copies an uncommitted content that is longer (`PREFER_AGREEMENT`).
- Copying nothing while two sources differ: it doubles the traffic of each repair of a running upload, leaves one copy of the committed bytes, and cannot
  apply while one source is silent.

**Cost.** In a handoff, which has three sources, each range of an unsealed version is transferred twice. Elsewhere that happens only if the first source is too short.

[The uncommitted content may be the longer one](longer_uncommitted_fork_blocks_queries.md), so a query does not trust such a copy.

**Tests.** `ForkTest.HandoffCopiesTheContentOnWhichTwoServersAgree`, `RepairUsesTheShorterCopyIfTheLongerOneNeverArrives`
and `RepairExtendsACopyOfTheShorterContent`.
