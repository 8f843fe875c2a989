# A failed release deleted a held file

**Found by** the developers' [design notes](../deletion.md), and shown by an independent test. `hold release` exited with 75, `hold list` showed the hold, and retention then deleted the file. A viewer's list could also complete a dormant release.

**Cause.** The server continued a change whose client had left, and reads completed proposals without ending anything.

**Fix.** See [ballots](../policy-ballots.md), which has the options and costs.

**Tests.** `PolicyChangeScheduleTest.DelayedReleaseFollowsNoList`, `PausedChangeScheduleTest.ListSettlesARelease`, and the reproduction of this name.
