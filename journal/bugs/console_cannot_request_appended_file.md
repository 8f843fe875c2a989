# The console cannot request a file that is being appended to

**Found by** an independent test of the console.

**How it shows.** A program opens an `on_request` file for each row that it appends. Its row in the console has a Request button, but that request matches nothing.

**Cause.** The listing shows an unsettled, held file without a present writer as `on_request`, not `open`. So `getModificationLimit` in `retrieval.js` sends `modified_before`, which the next row exceeds.

**Test.** `test_console_fetches_a_file_that_is_appended_to` in `tests/test_request_growing_files.py`.

**Fix.** The row sends no limit for a file that was written within 30 s before its listing. One with longer pauses needs a request by pattern.
