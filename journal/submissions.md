# Submitted files, drains and a maximum age

## Problem

Device software could not attach metadata to a file, learn that it was saved, or know when to cut the power. `send` confirms a save, but bypasses the quotas; a sidecar file is an unrelated upload.

## Where the labels wait

| Option | Why not |
|---|---|
| An extended attribute | It moves atomically with the file and survives a lost state, but FAT and exFAT have none, and each scan would read it for each file |
| A sidecar in the spool | Two renames, and every remover must know both files |
| A directory for each submission | It would allow two unsaved files of one name, but the order of versions rests on a file's name being its path |
| **A record in the state, written before the rename** | Chosen. It matches by path, size and modification time, which survive a remount of FAT |

The record is durable before the file appears, so no upload opens without its labels. For that interval the path is reserved: two programs with equal sizes and times would otherwise swap
their labels, as `test_concurrent_submissions_keep_their_own_labels` tries. A second file of a name that is still unsaved is refused. A queue would hide that the first is stuck.

The caller moves the file, since the agent's sandbox cannot reach it. From another mount it copies through one locked name in the target directory, so a crash leaves at most one file there.

On the server, the labels of the highest attempt that had any win, which merges in any order, and a later `send` of the same bytes does not clear them. A tombstone deletes them.

## Waiting

Both commands poll, so a reload or restart of the agent breaks no connection. Outcomes stay only in memory. If the agent restarts within the 50 ms between a save and the next poll, the
answer is "unknown", with exit code 75; storing them would add a write for each file.

A drain of "an empty spool" never ends beside a recorder. It therefore takes a snapshot after a scan, by inode, so that a rename does not pass for a save, and with each log's size.
It exits with 75 for Wi-Fi-only files as soon as the rest is saved: 0 would claim that they are saved, and waiting for the timeout was the complaint about `--once`.

## Maximum age

`rule.max_age` counts the agent's run time from its first sight of the finished file. The age of `deadline` also uses dates, which is harmless for a choice of link but would let a step of
a clock delete a spool. A server's time would only move that risk to the server's clock. A truck that runs 12 hours a day thus keeps a file for twice the calendar time.
