# A short outage of the archive ended an idle stream's upload

**Found by** an independent test of the connectors: connectors/archive_outage_ends_idle_stream_upload.py. The stream's prefix had been evicted, and S3 failed for 3 s when the input continued. `send -` was asked for offset 0, and exited with 1.

**Cause.** If a prefix cannot be fetched, the upload opens without it, so that files continue during an outage. The client could not tell that from a loss.

**Fix.** Opened says whether the missing bytes may return: no repair has shown them to be damaged or absent. A client that no longer has them then opens again, until its progress deadline.

**Cost.** One flag in Opened.

**Test.** `ArchiveOutageTest.OpenSaysWhetherAnEvictedPrefixMayReturn`, and `ClientTest.WaitsForAPrefixThatTheServerMayRestore`.
