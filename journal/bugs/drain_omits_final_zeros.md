# `drain` succeeds without the final zeros of an appended log (open)

**Found by** an independent test of the agent's clients.

**How it shows.** A binary log, also one of `haul log`, ends with 4 KiB of written zeros. `drain` exits with 0 while the server has 5 of
8,197 bytes. By the code, every later record of that generation then also lacks its final zeros until the next write.

**Cause.** `src/truck/agent/capture/log_reader.cc:239` takes the log for preallocated until its generation ends, and `:255` withholds the
zeros. `drain_tracker.cc` uses that shortened size. The manual does not state the exception, and `haul log` never preallocates.

**Test.** `test_drain_saves_the_final_zeros_of_an_appended_log` in `tests/test_drain_results.py`, an expected failure.

Open.
