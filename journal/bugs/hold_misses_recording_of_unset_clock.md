# Hold misses recording of unset clock

**Found by** an independent test of dates as found in the field. Retention deleted held clips that were dated 1970, 1980, or two hours ahead by a camera in local time.

**Cause.** Only 0 counted as an unknown date.

**Fix.** See [uncertain dates and names](../uncertain-dates-and-names.md), which has the options and costs.

**Tests.** `HoldTest.StreamCopyOrWrongDateProvesNoRange`, and the reproduction of this name.
