# A request fails for an open file that was idle for an hour

**Found by** an independent test of the requests.

**How it shows.** The file is open for writing, and was last written over an hour ago. The request waits for it. After another write and the close, the whole file is saved, but the request ends with "0 of 1 files" and exit code 1.

**Cause.** `WriterProbe::may_have_writer` is false beyond `kMaxWritePause`, so `add_writer_state` clears `may_change`, also for a transfer that knows the file to be open.

**Test.** `test_request_waits_for_an_open_file_that_was_idle_for_hours` in `tests/test_request_growing_files.py`.

**Fix.** A requested file is probed for writers whatever its age.
