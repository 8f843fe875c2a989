# The console calls a request for a deleted file done

**Found by** an independent test of the console in Chromium.

**How it showed.** The row returned to "Request", and the request had a green "done".

**Cause.** Neither looked at the number of matches.

**Fix.** The request shows "no match", and the row says that the file was not saved.

**Test.** `test_row_reports_a_recording_that_has_gone_since_the_list`.
