# A file named `.haul-removing-NAME` was saved as `NAME`

**Found by.** Code review, against A1.

**How it showed.** The file was uploaded whole, but not under its relative path. A directory with that prefix was renamed too.

**Cause.** On a full disk, and since [an earlier fix](file_with_quarantine_name_blocks_removals.md) beside a file named `.haul-removing`,
files get that prefix during their removal. A scan took every such name for the remainder of a power loss, and restored it.

**Fix.** Those names now end with a checksum of `NAME`, which needs no state. A scan restores only them and the names of log backups.

**Rejected.** Checksums within the directory `.haul-removing` too. Release 0.2.0 documents that directory as the agent's, and moves every
file through it. What a crash of 0.2.0 leaves there cannot be told from a user's files, and would be uploaded under wrong names.
So files in that directory, and exact imitations of the agent's names, are still restored.

**Cost.** If 0.2.0 crashes during a removal on a full disk, and the next start is an upgrade, the file is uploaded again as
`.haul-removing-NAME`. The reverse case uploads `NAME.CHECKSUM`. Without the directory, names above 231 bytes are deleted in place.

**Test.** `test_file_with_the_prefix_of_a_backup_keeps_its_name` and `test_scan_restores_only_prefixed_names_with_a_valid_checksum`,
which fail without the fix. [The directory](quarantine_directory_changes_path.md) has an expected failure.
