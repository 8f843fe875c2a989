# A download to exFAT mixes directories that differ in case

**Found by** an independent test of the downloads.

**How it shows.** A truck has `Front/0001.mp4` and `front/0001.mp4`. `get --output-dir` exits with 0, but `Front/0001.mp4` has the other file, and `sha256sum --check` fails. A second run can overwrite that file, so that the directory lacks it.

**Cause.** `publish_file` in `src/admin/client/output_directory.cc` calls `has_exact_name` only for the base name. The second run takes the other file for a damaged copy.

**Test.** `tests/test_output_directory_case.py`.

**Fix.** The spelling of each directory is checked too, once, and a file below another spelling gets its upload id.
