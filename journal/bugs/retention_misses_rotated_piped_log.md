# Retention misses rotated piped log

**Found by** an independent test of names as found in the field. The exception `engine.log` missed the parts that `haul log` had rotated, and so did the prefix of a hold.

**Cause.** Only the agent knew those names.

**Fix.** See [uncertain dates and names](../uncertain-dates-and-names.md), which has the options and costs.

**Tests.** `RetentionRulesTest` and `HoldTest.PrefixCoversTheRotatedPartsOfALog`, and the reproduction of this name.
