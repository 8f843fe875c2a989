# Copies in bzip2 were skipped

**Found by:** an independent test of the journal's known issues

**How it showed:** 200 of 300 lines existed only in `.bz2` copies.

**Cause:** There was no decoder.

**Fix:** libbz2 decodes them, also files of several streams.

**Cost:** A further library.

**Test:** `DecompressionTest`, and the reproduction `bzip2_copies_are_skipped.py`.
