# send hung on an unresponsive mount

**Found by.** Independent test of the clients (`clients/send_hangs_on_blocked_read.py`).

**How it showed.** On a FUSE mount without a daemon, `send` neither printed nor exited.

**Cause.** The 61 s deadline belongs to the client's queue, which a file enters only after it is hashed. The exit would then have
joined the blocked worker, and on a terminal the main thread read the sizes for the progress display.

**Fix.** `FileWorkers` records since when no job has completed. After 61 s of that without an upload event, the remaining files
fail with exit code 75. Its destructor waits 1 s for running jobs, and then detaches them. The sizes are read on a thread, for at
most 2 s.

**Alternatives and wrong guesses.** A deadline for the whole hashing pass would fail every file that takes more than a minute to
read.

**Cost.** A library user keeps two threads for as long as the read blocks.

**Test.** `test_send_sources.py::test_an_unresponsive_mount_fails_at_the_deadline`. It fails without the fix.
