# send succeeded for a file that changed

**Found by.** Independent test of the clients (`clients/send_succeeds_for_changed_file.py`).

**How it showed.** A file was rewritten and extended during `send`, which exited 0 with the previous content saved.

**Cause.** Each read checked the file, but up to 2 MiB are read ahead, and no check followed the last read.

**Fix.** After the server's completion, a worker reads the file's stat again. A change turns the completion into a failure. So does
[a file that is gone](send_succeeds_for_changed_and_renamed_file.md).

**Alternatives and wrong guesses.** Holding back the Seal until a last check would keep the earlier content from completing, but
costs each small file a round trip, and leaves the same window after the check.

**Cost.** One `open` and `statx` for each file, before its `completed` event. The earlier content is a complete version by then.

**Test.** `test_send_sources.py::test_a_change_after_the_last_read_fails`. It fails without the fix.
