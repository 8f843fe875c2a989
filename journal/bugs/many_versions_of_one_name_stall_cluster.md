# The export of many versions of one name stalled the cluster

**Found by** an independent test of the limits.

**How it showed.** After an archive outage, 3,000 versions of one name took the servers to 4 GiB, and another truck waited a minute.

**Cause.** Each export step listed the whole name, and 682 ran at once.

**Fix.** Reads by key, and shared listings. [Options, numbers and costs](../reads-of-one-name.md).

**Test.** `VersionReadTest`, `ExportTest.ReadsTheSiblingsOnlyToChooseTheKey`, and the script of this name.
