# Retention pattern splits characters

**Found by** an independent test of deletion and holds. `d?p?t/` missed `dépôt/`, and `[ÄÖ]*.log` deleted `Übergabe.log`.

**Cause.** `fnmatch` compared bytes.

**Fix.** See [uncertain dates and names](../uncertain-dates-and-names.md), which has the options and costs.

**Tests.** `PathPatternTest.WildcardsMatchCodePoints`, and the reproduction of this name.
