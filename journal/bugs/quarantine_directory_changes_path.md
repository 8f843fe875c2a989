# A file in a directory named `.haul-removing` is saved under its parent (open)

**Found by:** code review

**How it showed:** `.haul-removing/clip` is uploaded whole, but as `clip`, or as `clip.1` if that name is taken.

**Cause:** The agent moves each saved file through that directory, and a scan restores whatever a power loss has left there.

**Why it stays open:** Release 0.2.0 uses the directory without marking its files. [With checksums](reserved_prefix_changes_name.md), what a crash of
that release has left would be uploaded under a wrong name.

**Test:** `test_file_in_a_directory_with_the_quarantine_name_keeps_its_path`, an expected failure.
