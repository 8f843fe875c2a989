# Deleted and truncated index files, and a full disk

## Problem

Three faults of 0.1.1 had one root: the journal was whatever the directory happened to contain.

- A journal truncated at a record boundary looked like one that a crash had ended. The server started
  without a warning, denied three saved files, and deleted their segments as unreferenced.
- After `rm data/*` under a running server, writes and syncs of the unlinked files succeeded, so an
  agent deleted a file that no restart would find.
- Each start needs a new journal. On a disk without a free block none could be written, so the
  evictions that would have freed 100 MiB were never recorded.

## Options for detecting truncation

| Option | Fault |
|---|---|
| Compare the segments' sizes with the extents | Bytes after the last extent are normal after a crash, and records without bytes leave no trace. |
| Sync the last sequence number to a second file | A third sync for every commit. |
| Each record names the file size that was durable before it | Misses truncation to the first record, and deletion of the newest journal. |
| Keep the size at a recognizable value | A torn extension leaves any size. |
| **A sparse journal of full size, which `index-format` names with that size** (chosen) | Two more syncs for each new journal, and recovery reads up to 16 MiB of holes for each. |

Older journals and tables need no entry: their loss is a gap in the sequence numbers. Old journals
are removed only after a new one is named. Bytes that are overwritten in place at the end of the newest
journal still look like a torn write.

After a loss the store starts, but fails every call and writes nothing, so the condition persists
by itself and the server can report it. Answering from the surviving records was rejected: "the latest
version" can be wrong just as "not found" can. An option to accept the loss was unnecessary, since
`truncate -s` restores the size.

## While running

Every sync is followed by `fstat`, and fails if the file has no link. A journal write compares the
file's size first, and at most every 100 ms checks that the other index files exist.

An empty directory cannot be told from a new one. It is refused if `/etc/fstab` lists a mount point
above it that is not mounted; otherwise the peers or the archive supply the records.

## The full disk

Deleting a reserve file on ENOSPC gives its blocks to whichever program is filling the disk. The
reserve, 4 MiB of written zeros, is instead renamed to be the next journal, and `index-format` is
overwritten in place, one copy after the other. Neither step allocates a block on ext4 or XFS. The
simulated disk had refused such overwrites, and now models them.

## A marker outside the directory

`/etc/fstab` knows nothing of mount units, ZFS or a directory that was deleted between two starts. A single server then said "not
found" for saved files, and saved new ones where the next mount would hide them. Only state outside the directory can tell.

| Location | Fault |
|---|---|
| The parent directory | It is on the missing disk if that is mounted at `/var/lib/haul`. |
| `~/.local/state` | It outlives a deployment, so a new one at the same path would be refused. |
| **`state_dir`, by default the credentials directory** (chosen) | It must be writable; the unit supplies `/var/lib/haul-server`. |

The marker has the store id, the mount point and the cluster id. A missing mount, or another store under a single server, makes
the store fail every call. An empty directory stays usable, since replacing a disk is a documented procedure. If neither peers nor
the archive give it the old cluster id, it has lost files, and `get` answers "unavailable" in place of "not found".

## Segments that are truncated under a running upload

Bytes of a writer that is still open are not read back, so an upload whose earlier segment had been truncated or deleted
completed. Reading them back would double the disk traffic. One job now compares the sizes of the segments that the upload used,
and only a difference starts the read. Every append also checks its file's size first, since it would turn a truncation into a hole.
