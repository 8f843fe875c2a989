# An unmounted mount point that contains `.haul` passes for the archive (open outside `/etc/fstab`)

**Found by** [an earlier test](unmounted_archive_loses_new_upload.md), and shown by an independent one. A server with new disks starts before its archive is mounted. The mount point has a directory `.haul`, so the server
becomes ready, and `get` exits with 3.

**Fix for boot mounts.** The likely trigger is a server that starts before a mount of `/etc/fstab`, or after that mount has failed. A directory at or below such a mount point is refused while it has the device of the mount
point's parent. The mount table would not do: systemd's `ReadWritePaths` makes the empty directory a mount. Lines with `noauto` or `bind` do not count. The cost is that a stale line stops the export until it is removed.

**For other mounts, no input tells this from a first start.** The manual confirms a new archive in a plain directory by `mkdir DIRECTORY/.haul`, after which the server must become ready and answer 3 for an unknown name. One run made such a
first start and then the faulty one, and compared what the server could read before each: its configuration, credentials, `data_dir`, `state_dir` and export directory (modes, devices and contents), its mounts, and
`/dev/shm`. Only the earlier processes' objects in `/dev/shm` differed, which a replaced or rebooted host lacks. Any rule therefore gives both starts the same answer, and one of the two is wrong.

| Option | Result |
|---|---|
| Require another marker, or `trust_directory` | Sound, but stops each installation that follows the manual of 0.2.1 or 0.3.0. The new marker could be left below a mount too |
| Refuse a `.haul` that is older than the data directory | The manual's `mkdir` precedes the first start too |
| Mark the hidden directory while the archive is mounted | Reaching it needs `CAP_SYS_ADMIN`, and a new host's mount point has no mark |

**Test.** `MountTableTest.RejectsADirectoryWhoseBootMountIsMissing`, and the reproduction of this name with `--fstab`. Without that option it mounts by command, and is an expected failure.
