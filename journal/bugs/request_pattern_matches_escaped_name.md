# An escaped pattern matched a second file

**Found by:** independent test of fleet control

**How it showed:** fleet/request_pattern_matches_escaped_name.py.

**Cause:** A pattern also matched the file whose name equals its text, so that names can be copied from a listing.

**Fix:** That applies only to patterns without a backslash, so an escaped pattern, as the console sends, names one file. The
manual now states the rule.

**Rejected and remaining:** Without the rule, a request for the listed name `d[1].mp4` would answer "no match".

**Cost:** A name with a backslash must be escaped.

**Test:** `RequestTableTest.EscapedPatternMatchesOneName`.
