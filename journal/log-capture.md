# Capture a followed log, then upload the capture

## Problem

0.2.1 uploaded from the log itself, which another program may destroy at any time. Three kinds of backup and guesses by the first KiB tried to
make up for that, outside the simulation. Under logrotate 3.21, with five kinds of writer, it lost 30,908 of 574,000 lines and saved 84,500 only
under another name, without counting logs that were destroyed while it was stopped. Each fix for one writer broke another: by its size and bytes,
a log that is truncated and regrows equals a file that is rewritten.

## Options

| Option | Result |
|---|---|
| More backups and heuristics | 65 violations in the rotation check |
| rsyslog 8.2302 as the reader | Lost 92,500 of those 574,000 lines, 64% through preallocation |
| fanotify pre-content events | Delay `ftruncate`, but miss `O_TRUNC`, and need a capability that the service lacks |
| Reflinks | ext4 has none |
| **Copy each write at once, and let the kernel report truncations** | A prototype lost 42 lines, each with a gap record |

The report is a token: random bytes in a private mapping of the log's first page. A truncation to size 0 discards that page, and a write does not.
In the study it reported 3,000 of 3,000 truncations with immediate regrowth and none of 6,000 other operations, on ext4, XFS, Btrfs, tmpfs and overlayfs.

## Design

`src/truck/agent/capture` has every decision, above `SpoolFileSystem` and `CaptureFileSystem`, so the simulation runs it.

- A capture describes itself in a header with three slots. The spool alone thus still decides what is uploaded, also after the loss of the state.
- `LogReader` copies one generation. `MatchJob` compares a file with all of a generation that has no source, which covers both the start and the
  copies of `copytruncate`. `CaptureTable` schedules them on a job queue of its own, and outlives a reload.
- Without space, the generation goes on as a hash of the uncaptured bytes, and the upload reads the log under the token. The same hash identifies its copy.
- A gap record is derived from its generation's header, so it needs no space, and the Seal waits for it.
- A request names a record and a size. All code for truncations has left the request table.

## Where it differs from the study

- **No thread of its own.** Jobs that the event loop starts on `IN_MODIFY` keep the decisions in the simulation. With the link up, the rotation
  check lost 3 of 75,168 lines, all within limit A.
- **Without a token, not every difference ends the generation.** A recorder that updates its header would start a new copy of the whole file at each
  write. Only a difference in the last 4 KiB counts as a truncation, and [not every one](capture-overwrites-and-space.md#without-a-token).
- **The token is tested for each type of file system when its first log opens,** since a mount below the spool can have another type. The test needs
  `O_TMPFILE`, so FAT takes the safe path.
- **A log that a power loss has cut is not sent again.** By the study's rule 6, almost every power loss would have sent the whole log again, since the
  log loses up to 30 s and its capture does not. If the log still has the bytes that were a minute old, the next generation starts at the cut.
- **A copy that lacks the last bytes is not padded or uploaded.** It is deleted with the capture that covers it.
- **Syncs:** see [flash wear](flash-wear.md).

## What failed on the way

The simulation and the tests found these:

- A gap record had the inode of its log in its record, so a later generation took the name `engine.log.gap`.
- After a restored state, a new generation took the record of an earlier one of the same inode, and ranked below its predecessors (3 of 200 seeds).
- While the state was unwritable, a later generation got a stored record and earlier ones none, which reversed their order (1 of 600 seeds).
- Superseded generations shared the name `engine.log.deleted`, in any order. Each now has its id in the name.
- A capture that could not be unlinked was uploaded again after a restart, as the latest version. It is now emptied first.
- A capture that was updated in place, and whose log a power loss had cut, never completed.
- On FAT, a log that a power loss had cut was rewritten without a new date, and deleted unsaved. Such a file is now compared again before it counts as finished.
- After a start, a generation whose log did not match ended as soon as the scan had, as if every copy were in that scan. A rotation between the scan
  and the comparison had its copy uploaded again. Such a generation now waits 3 s for its copy, as after any truncation.
- The quick comparison that precedes a full one included the trailing zeros of a preallocated copy, so the rotation check found duplicates in one run of two.
- Without space, the copy of a busy log is nearly always shorter than what the agent has read, so it matched nothing, and lost the protection of its
  log's rule. This one case still compares only the first 4 KiB. A wrong guess gives the file another name, and loses no byte.

## Cost

The study estimated 1,100 new lines for 2,150 deleted ones. The deletion was as estimated, but the additions are about 3,100 lines: the prototype had no
durable headers, no journal, no lack of space, no hard links and no order of versions. An unsaved log takes twice its space.

## The limits, checked independently

The check found the study's argument overstated. A read lease does delay `O_TRUNC` (2 s in its test), so A is inherent only while a writer has the file open.
For B, a `copytruncate` copy in a readable `olddir` can be recovered, which the agent [now does](copies-outside-the-spool.md). A hard link would survive
a deletion, but [stops logrotate](bugs/killed_agent_loses_deleted_log.md). The deleted scripts `copytruncate_without_copy`, `killed_agent_loses_deleted_log` and `clean_stop_loses_log_without_space` still show their
losses, now with gap records. Their replacements assert those records, and are therefore not as strict.

## Behavior by event

| Event | Result |
|---|---|
| Rename, move or deletion | The agent reads on. A start finds the log again by its inode, in systemd's descriptor store, or through its writer |
| A move to a path with another rule | That rule applies, unless the base name is a rotated one |
| `copytruncate` | A copy in the spool named like `engine.log.1` or `engine.1.log` adds its further bytes, and is deleted with the capture. Compressed copies are uploaded too. A plain, gzip, xz or zstd copy outside the spool adds them if it is in an `olddir` of `/etc/logrotate.{conf,d}`, or up to three directories below the spool's parent. Later copies there, of generations that the agent never read, are saved as `engine.TIME.log`. A copy whose name, directory and `olddir` fit two logs equally continues neither |
| Preallocation | Trailing zeros, from 4 KiB on, wait for later bytes or the end |
| An update in place | The generation is uploaded when it ends, and `NAME.overwritten` has its first content up to the last replaced byte. On FAT and network file systems, a change of the last 4 KiB counts as a truncation, unless the middle of a log above 64 KiB is unchanged |
| `shred`, or another overwrite of most of the first 4 KiB | The generation ends with its captured bytes, as at a truncation. Further overwrites are updates of the next one |
| A writer without `O_APPEND` | After a truncation, the version starts with as many zeros as the log had bytes |
| A power loss cuts the log | The capture completes the version, and the next one starts at the cut |
| An earlier generation stays open or fails | Later ones complete after 30 s (1 s with `--once`), and rank above it. After a restart it is saved under its rotated name, or as `engine.log.ID.deleted` |
| Little space, or `capture = false` | The log itself is uploaded, and a clean stop copies a deleted one into the spool or `state_dir` |

Captures grow while 1 GiB, or a tenth of a smaller disk, stays free above `min_free_space`; expendable files count as free, and are deleted for them.
At half of that, they give up the bytes of logs that are still in the spool.
Up to 4,096 generations wait at once; further logs are ordinary files.

`min_free_space` deletes a moved log only if the rules of both its name and its path are expendable; a rotated name in the same
directory needs no rule of its own. It also deletes the captures of expendable logs that have ended.

`haul log` marks its log with the empty file `.haul-log-NAME`, which is not uploaded. A rotated file that the agent first sees after the rotation is saved under its rotated name, with the log's rule and requests. A followed log's `deadline` counts from its first observed write.
