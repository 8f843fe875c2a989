# A symbolic link in `/etc/fstab` hides the archive's missing mount

**Found by** an independent test of export directories. The line's mount point has a symbolic link, as `/mnt` is on some systems. A replaced server starts before that mount, takes the `.haul` of the mount point for the
archive, and `get` of an archived file exits with 3.

**Cause.** `check_boot_mounts()` compares the canonical export directory with a mount point that is only lexically normal.

**Test.** `tests/test_fstab_symbolic_link.py`.

**Fix.** The parent of a mount point is made canonical if its last component occurs in the export directory.

**Rejected.** Resolving every line completely: an unrelated network file system that does not answer would block the server.

**Open** if the line's last component is itself a symbolic link (no test).
