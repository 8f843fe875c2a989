# The console requests a later recording under a reused name

**Found by** an independent test of the console in Chromium.

**How it showed.** After a loop camera had recorded over a listed file, its row fetched the later recording, "1 of 1".

**Cause.** The row sent only the name.

**Fix.** It also sends `modified_before`. A time range was rejected, since a file that is overwritten in place keeps its birth time and still overlaps it. Costs: a closed file that has grown since the list needs a new list or a request by pattern. An open file has no limit, and agents before 0.3.1 ignore it.

**Test.** `test_row_reports_a_recording_that_has_gone_since_the_list`.
