# An empty mount point passed for an empty archive

**Found by** an independent test of the connectors, `connectors/unmounted_archive_loses_new_upload.py`.

**How it showed.** A new host accepted uploads while the archive was unmounted. A later rebuild deleted one, and hid another behind an older
version.

**Cause.** The mount was checked only with `rebuild_index`. The server created a new id and granted ordinals from the start; at the next
start it adopted the archive's id, whose tombstones covered them.

**Fix.** `DirectoryTarget` refuses every request on a directory that is neither external nor trusted and has no `.haul`, so ids, manifests,
claims and purges all wait. The store remembers that its target was external, since release 0.2.0 may have left `.haul` in the mount point.
A disk with an id and uploads never takes another id, and a last manifest key under another id is ignored.

**Rejected or failed.** Trusting a directory that the server has just created: the mount point may be its parent, or may not exist yet.
Reading `/etc/fstab`: systemd units, scripts and containers mount without it. No rule can avoid the confirmation: a first start on a plain
directory and a replaced host without its mount have equal disks and settings, and "absent" is right for one and wrong for the other.

**Cost.** A new archive in a plain directory needs `mkdir DIRECTORY/.haul` or `trust_directory`. Until then a new server accepts no upload,
and names the command.

**What remains.** A new disk on a host whose mount point has a `.haul` from release 0.2.0 takes that for the archive.

**Test.** `test_empty_disks_wait_until_the_archive_is_mounted`, `DirectoryTargetTest.APlainDirectoryWithoutAnArchiveAnswersNothing`,
`ArchiveIdentityTest.SingleServerWithUploadsKeepsItsId`. The reproduction `unmounted_export_directory_loses_data` starts on such directories, so
it now stops there; `test_hosts_with_unmounted_export_directories_are_replaced_without_loss` runs its steps after the `mkdir`.
