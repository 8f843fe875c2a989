# Open: an unmounted mount point that contains `.haul` passes for the archive

**Found by** [an earlier test](unmounted_archive_loses_new_upload.md), and shown by an independent one. A server with new disks starts before its archive is mounted. The mount point has a directory `.haul`, so the server
becomes ready, and `get` exits with 3.

**No input tells this from a first start.** The manual confirms a new archive in a plain directory by `mkdir DIRECTORY/.haul`, after which the server must become ready and answer 3 for an unknown name. One run made such a
first start and then the faulty one, and compared what the server could read before each: its configuration, credentials, `data_dir`, `state_dir` and export directory (modes, devices and contents), its mounts, and
`/dev/shm`. Only the earlier processes' objects in `/dev/shm` differed, which a replaced or rebooted host lacks. Any rule therefore gives both starts the same answer, and one of the two is wrong.

| Option | Result |
|---|---|
| Require another marker, or `trust_directory` | Sound, but stops each installation that follows the manual of 0.2.1 or 0.3.0. The new marker could be left below a mount too |
| Refuse a `.haul` that is older than the data directory | The manual's `mkdir` precedes the first start too |
| Mark the hidden directory while the archive is mounted | Reaching it needs `CAP_SYS_ADMIN`, and a new host's mount point has no mark |
| Refuse a directory that `/etc/fstab` names and that is not mounted | Covers some hosts, not the script's, which mounts by command. A stale `noauto` line would stop a working archive. Not built |

**Test.** The reproduction of this name is an expected failure.
