# An open or refused log blocked all later logs of its name

**Found by:** independent test of the agent

**How it showed:** agent/inherited_descriptor_blocks_later_logs.py and agent/refused_log_blocks_later_logs.py. No later log
completed.

**Cause:** `may_seal` waited for every earlier instance without a limit.

**Fix:** Once a finished file has been committed and has waited 30 s, each predecessor that is open, held, backing off or
without a transfer is superseded, with the transition that the models already have. It keeps its lower ordinal, so it can
still complete under its name without becoming the latest. If it loses that ordinal, it takes its rotated name; a deleted one
does so without closing its descriptor.

**Rejected and remaining:** Sealing a deleted log that is still open would lose its later lines.

**Cost:** A superseded log is uploaded again after a restart or reload.

**Test:** `FollowTest.RotatedLogThatStaysOpenBlocksNoLaterVersion`, `RefusedLogBlocksNoLaterVersion`,
`DeletedLogThatWasOvertakenSurvivesAReload`.
