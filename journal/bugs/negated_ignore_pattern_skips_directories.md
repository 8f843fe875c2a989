# `ignore = ["*", "!*.mp4"]` skips subdirectories

**Found by** an independent test of the agent. No clip of a subdirectory was uploaded, and `drain` exited with 0.

**Cause.** `*` also matches each directory, which the scanner then skips.

**Fix.** `*` matches no directory below which a later negation can match, if the base name of every later negation starts with `*`.

**Rejected.** Descending wherever a negation can match: `["private", "!*.mp4"]` and `["*", "!video/", "!*.mp4"]` would upload and delete files that they are meant to leave.

**Tests.** `IgnoreListTest.NegationAfterAnAsteriskAppliesInSubdirectories`, and the reproduction of this name.
