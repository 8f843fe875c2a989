# Five omissions of the console

**Found by** an independent test of the console in a browser. The tests are in `tests/test_console.py` and `truck_table_test.cc`.

| How it showed | Fix | Test |
|---|---|---|
| The files of a request by time still offered Request | The page compares the times, and asks the console about the pattern, so that its syntax exists once | `test_request_by_time_marks_its_files` |
| A search by time did not tell whether its one version is the latest | One query for each such row, repeated once a minute | `test_search_by_time_marks_the_latest_version_and_refuses_a_reversed_range` |
| A reversed range matched clips | The admin API refuses it, also for `list` and `get` | The same |
| An offline truck with a backlog had no cause | The note `blocked: offline`, which needs no attention | `AnOfflineTruckWithABacklogShowsItsCause` |
| The download of an empty file was not in `access.log` | The console reads the empty content | `test_download_of_an_empty_file_is_logged` |
