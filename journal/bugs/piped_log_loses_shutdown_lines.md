# `haul log` drops a program's last lines

**Found by** a test after public reports about other products.

**How it showed.** 5 s after SIGTERM or SIGHUP to the process group it exited with 0. 21 of 32 lines were saved, and SIGPIPE killed the program.

**Cause.** The 5 s were a guess at the time of a shutdown.

**Fix.** It reads to the end of its input, also on a full disk, and ignores SIGHUP. A second SIGINT or SIGTERM exits with 1. Cost: one signal no longer ends it while its producer runs.

**Test.** `test_only_a_second_termination_signal_ends_it_before_its_input`, and `tests/reproductions/field/piped_log_loses_shutdown_lines.py`.
