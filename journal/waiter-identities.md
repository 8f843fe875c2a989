# What a drain, a request and a submission wait for

Independent tests of the agent and the fleet found nine ways to a false success. Each waiter inferred it: from an inode that was no longer queued, from a count, or from a path.
Now only the completion of the selected file ends a wait, and a file that leaves without one is a failure.

## Drain

The snapshot keeps each file until `handle_saved_file()`. A file is found again by its path and an unchanged stat, which survives the renumbering on FAT, or by its inode, which survives a rename.
What is neither saved nor found is `deleted`, unless it was held or temporary. A log whose generation ends becomes an awaited file, since its source may return to the backlog.
Drops before the snapshot are counted without names. The command keeps the deleted files across a reload, which starts the agent's drain again.

| Rejected | Why |
|---|---|
| Record only the agent's own drops | `gzip` of a rotated log, or a replacing rename, also ended the wait |
| Paths alone | A renamed `*.part` would be deleted, and a replaced file saved |

Cost: a drain fails if another program deletes a present file meanwhile, even on purpose. A drain stores each waiting file's path.

## Request

`FileSelection` stores three hashes for each match: of the path, of the inode, and of the size and date. It grows until the first complete scan after the arrival, and then excludes every other ordinary file of its volumes.
Excluding those of another card too failed an existing test.
That also ends the upload of later files under a slow truck clock. A match may change until it is known to be closed and settled; a later change counts as a loss, and the file is still uploaded.

| Rejected | Why |
|---|---|
| Exclude files whose change time is after the arrival | Another guess from dates, and FAT has no change time |
| A sum of the identities' hashes | It shows that the sets differ, but not which file is the extra one, so a later file would fail a complete request |
| Tell an append from an overwrite by the size | The script's later recording is longer. See [Appends](#appends) |
| An unlimited list | The state stores all requests with each saved file. 4,096 entries take about 130 kB |

A wrong first version let a match become open again whenever no probe had covered it, as after a restart, so the overwrite counted as saved. Only a detected writer reopens it now.

While over 4,096 matches wait, a later file can still replace a lost one among the rest (`RequestOfManyFilesCountsNoLaterFileForALostOne`, an expected failure).

## Appends

A program that opens its file for each row failed every request and drain that waited for it, although the bytes were saved. Only the old content tells an append from a longer overwrite.
`AppendProbe` hashes the awaited files that were modified last, and compares that prefix after each change. The waiter keeps the old version until the comparison has ended. An appended file stays
settled, so a later overwrite still fails the wait.

| Rejected | Why |
|---|---|
| Samples of the first and last block | They cover files of any size, but an update in between would become a false success |
| Hash every awaited file | It doubles the reads of a backlog just before a power-off |

Cost: each drain, and the open requests together, read up to 64 files and 64 MiB once more, and a changed file again.

Open: an append still fails the wait if the file exceeds 16 MiB (`DrainAcceptsAnAppendToALargeFile`, an expected failure) or is not among those 64, or if it precedes the hash, as during a stop of the agent.

## Submission

A move of a followed log passes for a rotation, so the agent refuses it, and a submission ends only for an upload of its own name. Uploading the log under both names would have needed two owners of one file.
The submission carries the source's birth time. Its date may differ by quarter hours, as after a change of FAT's time zone; other changes drop the labels with a warning.
The reply to a path query has the spool's device and inode, which the caller compares before the move.
