# `get --output-dir` overwrites another version

**Found by** an independent test of the operator's procedures, and one of the fleet.

**How it showed.** With a time range an earlier version got the plain name, and a second range replaced it and its hash, with exit code 0.

**Cause.** "Latest" was computed within the selection, and publishing replaced any file.

**Fix.** With a range, the command determines each name's latest version ([how](../latest-versions-of-a-range.md)). That alone would still overwrite the download of a former latest version, so a file in the way is renamed by its hash, in `SHA256SUMS` too. It is deleted only if the same run has written that content under its upload id. A file whose recorded hash is the new one is a damaged copy, and is replaced. Cost: a second listing of the names of a range, and files are published one at a time.

**Test.** `test_keeps_what_earlier_runs_have_written` and `test_time_range_gives_an_earlier_version_its_upload_id`.
