# A log without an extension uploads unrelated files from outside the spool

**Found by:** independent test of the agent.

**How it shows.** After the followed log `camera` is saved and deleted, its next line uploads `../private/camera_0043.mp4` as `camera.TIME`. Release 0.3.0 does not do this.

**Cause.** For such a log, `needs_whole_name` in `list_copies()` demands only the stem, and `has_other_file_type()` applies only inside the spool.

**Test:** `test_absent_log_takes_no_file_of_another_type`.

**Fix.** A whole name also excludes another file type, by the test that applies inside the spool.

That left `camera_0043` as a copy of `camera`. Unless logrotate names its directory, a copy of a log without an extension now needs a dot or a date after the name (`test_absent_log_takes_no_unrelated_file_without_an_extension`).
