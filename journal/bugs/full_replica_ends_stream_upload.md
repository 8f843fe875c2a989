# A full replica and a restart ended a stream's upload

**Found by** an independent test of the core: core/full_replica_ends_stream_upload.py. With one disk full and another server restarting, `send -` was asked for offset 0 again, and exited with 1.

**Cause.** That of [resume_below_committed_offset](resume_below_committed_offset.md). The open paired the intact replica with the refusing one, and reported the latter's size.

**Fix.** A refusal is no reason to open lower: that replica would not take the bytes from the truck either. The open waits for the third replica, or fails with the refusal.

**Cost.** None.

**Test.** `CatchUpTest.WriterDoesNotOpenAtTheSizeOfAReplicaThatRefusesWrites`.
