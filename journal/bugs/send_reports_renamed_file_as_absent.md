# send reported a file that was renamed during its upload as absent

**Found by:** independent test of the clients

**How it showed:** A 200 MB file was renamed during `send`, which exited with 3, the code for a file that never existed.

**Cause:** [An earlier fix](send_succeeds_for_changed_and_renamed_file.md) counted a missing path as a change only in the last check, not
in the reads before it.

**Fix:** Every open after the first does, so the exit code is 1.

**Cost:** None.

**Test:** `FileSourceTest.NamesEachKindOfChange`, which now also checks the error's cause.
