# An interrupted `retention set` replaced later rules

**Found by** the developers' [design notes](../deletion.md), and shown by an independent test. Two commands in one second, with a slow archive, left the first one's rules.

**Cause.** Both reserved the same revision, and tied by content.

**Fix.** See [ballots](../policy-ballots.md), which has the options and costs.

**Tests.** `PausedChangeScheduleTest.LaterRulesStay`, and the reproduction of this name.
