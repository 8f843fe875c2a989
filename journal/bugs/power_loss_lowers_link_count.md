# A power loss at the start of an upload lowered a link's count

**Found by:** the developers (RT28)

**How it showed:** By reading, and then in a unit test.

**Cause:** The stored allowance followed the recent rate, so an idle link had 8 KiB when an upload began.

**Fix:** Each write of the state gives every billed link an allowance for the unsent bytes of the open files, up to 768 KiB.
A file's first byte already waits for such a write.

**Rejected and remaining:** A link that suddenly carries more than the allowance within one write can still lose the excess.
Excluding that would mean stopping the link whenever the state's disk is slow; it was not tried.

**Cost:** A power loss with a backlog adds up to 768 KiB, even to a metered link that has an address but no coverage.

**Test:** `AgentTest.PowerLossJustAfterTheStartOfAnUploadLowersNoCount`.
