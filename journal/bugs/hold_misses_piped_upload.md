# Hold misses piped upload

**Found by** an independent test of deletion and holds. `erase` deleted `tar c logs | haul send -` under a hold on the time of the logs.

**Cause.** The time of the `send` counted as the known start.

**Fix.** See [uncertain dates and names](../uncertain-dates-and-names.md), which has the options and costs.

**Tests.** `HoldTest.StreamCopyOrWrongDateProvesNoRange`, and the reproduction of this name.
