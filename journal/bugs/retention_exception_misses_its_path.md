# Retention exception misses its path

**Found by** an independent test of deletion and holds. The exception `/data/incidents/*` missed the name `/data/incidents/crash.mp4`, and a later rule deleted it.

**Cause.** The pattern lost its initial slash, and the name did not.

**Fix.** See [uncertain dates and names](../uncertain-dates-and-names.md), which has the options and costs.

**Tests.** `PathPatternTest.NameMatchesInEverySpellingOfItsPath`, and the reproduction of this name.
