# A symbolic link in `/etc/fstab` hides the archive's missing mount

**Found by** an independent test of export directories. The line's mount point has a symbolic link, as `/mnt` is on some systems. A replaced server starts before that mount, takes the `.haul` of the mount point for the
archive, and `get` of an archived file exits with 3.

**Cause.** `check_boot_mounts()` compares the canonical export directory with a mount point that is only lexically normal.

**Test.** `tests/test_fstab_symbolic_link.py`.

Open.
