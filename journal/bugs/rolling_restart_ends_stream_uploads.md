# A rolling restart ended the uploads of streams

**Found by** an independent test of the core: core/rolling_restart_ends_stream_uploads.py. Uploads that waited 3 s in a restarted server's repair queue opened below their committed offset, and `send -` exited with 1.

[resume_below_committed_offset](resume_below_committed_offset.md) has the cause, the fix and the test.
