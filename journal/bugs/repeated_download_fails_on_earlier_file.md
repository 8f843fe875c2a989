# A download never ends once a name is also a directory

**Found by** an independent test of the fleet.

**How it showed.** Each repetition exited with 1, "Not a directory".

**Cause.** An earlier run's file had the directory's path.

**Fix.** It is [renamed by its hash](output_directory_overwrites_other_version.md).

**Test.** `test_keeps_what_earlier_runs_have_written`.
