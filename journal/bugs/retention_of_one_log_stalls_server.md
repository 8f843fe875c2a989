# The deletion of one rotated log stalled a server

**Found by** an independent test of the history.

**How it showed.** Deleting 2,000 versions of one name delayed another truck's 1-byte file by 24 to 47 s.

**Cause.** Each purge listed the whole name, in batches of 1,000.

**Fix.** Reads by key, and shared listings. [Options, numbers and costs](../reads-of-one-name.md).

**Test.** `VersionReadTest`, and the script of this name.
