# What the agent records about a file, and when

Release 0.1 stored nothing per file ([agent-spool.md](agent-spool.md)): the content was the key. That cost a full pass
before the first byte and after every ignition, merged files with equal content, and gave a second event to a file whose
removal was interrupted. With an id per file, the agent must guarantee that one id never carries two contents.

## One rule instead of two

The design allowed two ways to keep an id: a proving stat for closed files, hash states for followed ones.

| Option | Cost | Weakness |
|---|---|---|
| One record of the stat | One sync per file | A file that grows while the agent is off loses its upload. On FAT the stat proves nothing after a restart, so hash states are needed there anyway (`models/stat.m`). Resuming without a full pass would have to trust the server's hash state, which ends the end-to-end check. |
| A hash state before every range | One 4 KiB sync per 2 MiB, batched over files | The sync is on the sending path. |

Every file uses the second, 8 MiB ahead of the sender, which covers 0.6 s of sync latency at 100 Mbit/s. The record also
keeps the state at the last committed block. With a proving stat, a restart hashes only from there. In the unit test a
30 MB file is read once (within 0.3%), and its first megabyte is committed before 12 MB are read.

## What a stat proves

A stat counts only if it was unchanged for one granularity, with no writer, before a pass began, and is the same after
it. The first pass usually qualifies. Otherwise one more pass under a stable stat does, and it serves both the Seal and
the deletion: two reads, where a re-read before each would be three. A re-read without that wait is not enough, since a
write in the same tick can follow it.

- The granularity comes from the value: a change time that is a multiple of 10 ms means 2 s. A table of file system
  types would miss ext4 with 128-byte inodes, the case that lost a header.
- On tmpfs, a mapping that reads a page before writing it moves no time. Re-reading every file would have doubled the
  hashing there. Instead an inotify watch counts `IN_CLOSE_WRITE`, drained after the lease is granted.
- On overlayfs, a lease misses a mapping whose descriptor is closed. Searching `/proc/*/maps` needs ptrace rights and
  sees one PID namespace, so it would be wrong exactly in containers. Saved files stay there, with an error.
- The rename into quarantine moves the change time, so a write with a restored mtime could hide between the check and
  the rename. The lease is now held across both.
- A writer that resolved the name before the rename can open the file after all checks. The agent still has its
  descriptor, and inspects it once more after the directory sync.
- Removing one hard link moves the change time of the others. That used to start a new attempt for each; now it costs a
  re-read.

## The journal

A file per record needs a block and an inode on a disk that is typically full when it matters. SQLite cannot run on the
simulated disk. Two preallocated files, overwritten in place, need neither. Only one is synced per update; the other
covers later damage. A snapshot overwrites the older copy first.

Without a writable state, closed files use ids derived from their content. A followed log has no content to derive from,
and gets a random id that is never written down: no later run can reuse it, so it needs no record.

## Removal and order

The model of instances showed that a later Seal must wait until the earlier file is durably gone, not merely complete: a
power loss could bring it back, and it would take a higher ordinal. Removals therefore run in batches per directory that
end with one directory sync, and a record is erased after that. The batch also creates and deletes the quarantine once,
which replaces the timer of [agent-cost.md](agent-cost.md).

## Migration

Which files may have a partial upload of 0.1? Marking each would write up to 2,000,000 records. One number does it: the
highest change time of the first scan. Each scan lowers it, until no such file is left. Under a clock that restarts in
1970 a new file can fall below it, and is then merely hashed first.

## Found by the simulation

Two of about 900 seeds, both on FAT, reported a deletion without a matching attempt. Without inodes, a file that replaces
an unsealed one with the same prefix continues its record, and kept its ordinal within one run, although it appeared later.
Taking up an unsealed record now always takes a new ordinal, as it did after a restart.
