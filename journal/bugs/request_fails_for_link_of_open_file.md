# A request fails for a hard link of an open recording

**Found by** an independent test of the requests.

**How it shows.** A camera links the running segment to a second name, and a request matches both. Both are saved whole, but the request ends with "1 of 2 files" and exit code 1: always if the upload is delayed, and otherwise sometimes.

**Cause.** Probably inotify reports the writes only for the first name, so the link keeps an old stat. The probe after the close clears `may_change`, and the final stat then counts as an overwrite.

**Test.** `test_request_waits_for_a_hard_link_of_an_open_recording` in `tests/test_request_growing_files.py`.

**Fix.** The probe reads the stat too, and a file counts as closed only with that stat.
