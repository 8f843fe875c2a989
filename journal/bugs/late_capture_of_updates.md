# An update in the middle of a large log was captured late

**Found by** an independent test, as a regression of [the captures](../log-capture.md).

**How it showed.** A write replaced bytes outside the first and last 4 KiB, and the log was truncated before the agent had compared that range. The version
then had the earlier bytes, and a gap record.

**Cause.** While each modification also appended bytes, the agent compared only 256 KiB per 500 ms.

**Fix.** [A pass after each modification](../capture-overwrites-and-space.md#the-scan), with a burst of 128 MiB. The time of a pass is a stated limit.

**Test.** `test_update_of_a_large_log_survives_a_truncation` and `MiddleUpdateTest`.
