# A delayed release ended a later hold

**Found by** the developers' [design notes](../deletion.md), and shown by an independent test. A request without `if_tag` arrived after a later `hold add`. An abandoned `hold add` could likewise follow a release.

**Cause.** Neither named the state that its caller had seen. A release and new rules now need a tag, and `hold add` passes one.

**Fix.** See [ballots](../policy-ballots.md), which has the options and costs.

**Tests.** `test_api_and_bad_input`, `PolicyChangeScheduleTest.DelayedAdditionFollowsNoRelease`, and the reproduction of this name.
