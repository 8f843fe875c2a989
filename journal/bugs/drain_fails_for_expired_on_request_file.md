# `drain` fails when an `on_request` file expires

**Found by** an independent test of the agent.

**How it shows.** A camera records in a loop under a rule with `on_request` and `expendable`. About once for each round of deletions, a drain exits with 75 and "files left the spool unsaved", although the spool has only `on_request` files. A longer scan makes it likelier.

**Cause.** `DrainTracker::take_snapshot` takes the difference of `dropped_file_count`, which includes held and temporary files. After the snapshot these are optional.

**Test.** `test_drain_ignores_the_expiry_of_on_request_files` in `tests/test_drain_loop_recorder.py`.

**Fix.** Only the deletions of files that a drain waits for are counted.
