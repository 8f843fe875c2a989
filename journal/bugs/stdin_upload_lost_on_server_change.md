# A piped upload failed when it moved to another server

**Found by.** Independent test of the clients (`clients/stdin_upload_lost_on_server_change.py`).

**How it showed.** With two independent servers, a pause of the first ended `send -` with exit code 1.

**Cause.** The client moved to the second server, which needed the bytes that the client had discarded after their commit.

**Fix.** If a server's resume offset is below the source's first byte and there are other servers, the client closes the upload
there and reports a growing delay, which makes the pool try the others until the deadline.

**Alternatives and wrong guesses.** Failing the server's connection was the first idea. Reading `ServerList` showed that it would
select the answering server again for ever, since the paused one has more unanswered attempts.

**Cost.** If no listed server has the prefix any more, the upload fails with 75 after 61 s, not with 1 at once.

**Test.** `test_send_sources.py::test_standard_input_waits_for_the_server_that_has_its_prefix`. It fails without the fix.
