# Hold misses rotated log copy

**Found by** an independent test of deletion and holds. Retention deleted logrotate's copy of a log whose lines spanned a held range.

**Cause.** A `follow` rule made the copy's birth time a known start.

**Fix.** See [uncertain dates and names](../uncertain-dates-and-names.md), which has the options and costs.

**Tests.** `HoldTest.StreamCopyOrWrongDateProvesNoRange`, and the reproduction of this name.
