# A brief read error lowered the resume offset

**Found by** an independent test of the core, `core/brief_read_error_ends_stream_upload.py`: after 2 s of `EIO` on intact data, `send -`
exited with 1, because the server asked for bytes that it had discarded.

**Cause.** Two failed reads in a row marked the copy as damaged. So did the search for the damage, whenever it took more than a second.

**Fix.** After an I/O error the store reads that offset again, and searches only if that fails. In an unsealed copy it keeps trying for 15 s, if
the upload is open or the server has no replicas. A failed checksum still counts at once.

**Cost.** That upload pauses on that replica meanwhile, and the repair of a bad sector in a prefix starts 15 s later. A longer error
on every copy is [another bug](long_read_error_ends_stream.md).

**Test.** `CopyRepairTest.KeepsTheResumeOffsetThroughABriefReadError`.
