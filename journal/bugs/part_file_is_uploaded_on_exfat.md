# A temporary copy is uploaded before its rename on exFAT

**Found by** a check of the recorded bugs on the real programs.

**How it showed.** A `*.part` from `cp -p` was uploaded and deleted after 2 s.

**Cause.** Its date was old, and FAT has no change time.

**Fix.** As for [the clock step](clock_step_before_start_splits_recording.md).

**Test.** `tests/reproductions/recorded/part_file_is_uploaded_on_exfat.py`.
