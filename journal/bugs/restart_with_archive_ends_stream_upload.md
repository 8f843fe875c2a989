# A restart ended running uploads while the server read the manifests

**Found by** an independent test of the core, `connectors/restart_with_archive_ends_stream_upload.py`.

**How it showed.** `send -` exited 75 at once, and the rest of the stream was never saved.

**Cause.** A suspended server refused an upload without `should_reopen`.

**Fix.** An upload that has an ordinal is told to reopen, until its own deadline. So is a reservation, in the first 10 s of the server
process; later it fails at once, as before.

**Cost.** None.

**Test.** `RebuildTest.TellsUploadsToReopen`.
