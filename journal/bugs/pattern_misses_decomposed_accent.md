# Patterns and holds tell composed from decomposed accents

**Found by** a review of names as users type them.

**How it shows.** A directory that was created on macOS has "a" and a combining diaeresis. A typed exception or hold for `Unfälle/` misses it, and retention deletes its files.

**Fix.** A pattern or a hold's prefix also matches if both match in NFC, which libunistring computes; libcurl already loads that library. The retention rules of a release and expendable rules must still agree with
the bytewise match, so none deletes a file that it kept.

**Rejected.** ICU adds 30 MB to a truck. Normalizing the names at the upload would merge two files.

**Cost.** A build needs `libunistring-dev`. A hold lists its truck's names by the part of its prefix before the first accent. `list --prefix` still compares bytes.

**Tests.** `HoldTest.PrefixCoversBothEncodingsOfAnAccent`, `RetentionRulesTest.BothEncodingsOfAnAccentMatchUnlessARuleOfRelease030WouldDeleteEarlier`.
