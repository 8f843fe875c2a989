# A request loses a recording that is renamed at its end (open)

**Found by** an independent test of the agent's clients.

**How it shows.** A request matches an `on_request` file that is still being written, and waits. The recorder then renames it to a name
outside the pattern, such as `0900.mp4` to `0900-0905.mp4`. The request ends as `done` with 0 of 1 files, `--wait` exits with 1, and the
file stays on the truck, where an `expendable` rule may delete it again.

**Cause.** `is_match()` (`src/truck/control/request_table.cc:127`) demands the pattern also of a file whose identity is in `open_files`. A
followed log keeps its match through `logs`.

**Test.** `test_request_saves_a_recording_that_is_renamed_at_its_end` in `tests/test_request_renamed_recording.py`.

**Fix.** A file that was open at the request keeps its match under any name.
