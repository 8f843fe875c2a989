# A file in a directory named `.haul-removing` is saved under its parent

**Found by:** code review

**How it showed:** `.haul-removing/clip` is uploaded whole, but as `clip`, or as `clip.1` if that name is taken.

**Cause:** The agent moves each saved file through that directory, and a scan restores whatever a power loss has left there.

**Fix:** The agent's directory is `.haul-removing.7c41e9b2`, and the plain name is an ordinary one. A file that a crash of 0.2 has left there is
recognized by its record; if the state is lost too, it is saved again under its present path. Telling the two by their mode fails on FAT.

**Test:** `test_file_in_a_directory_with_the_quarantine_name_keeps_its_path`.
