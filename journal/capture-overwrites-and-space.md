# Captures under overwrites and low space

This amends [the capture design](log-capture.md), and replaces the study's rule 4.

## Problem

Rule 4 made the capture a mirror: any difference was patched into it. So whatever overwrote the log also destroyed the only other copy. An independent
test drew five losses from that rule and the space rules. The first fix for `shred` guessed from the first 4 KiB, and a wrong guess lost lines either way:
`shred` under the log's own name replaced them, and so did every overwrite that spared the first block.

## Invariant

**The first nonzero byte that was captured at an offset is uploaded, whatever the source does later; so is the last one.** One function, `patch_bytes()`,
replaces captured bytes, and it has two branches:

- It ends the generation, which is then immutable and has a gap record with the cause `overwrite`. The file's content starts the next one.
- It first copies the capture, up to the last byte that it will replace, into a second capture, syncs that, and then patches. The copy is uploaded as
  `NAME.overwritten`. Bytes beyond its end have never been replaced, and a zero within it takes the first nonzero byte before that is replaced, so it needs no other state; no bitmap or record format is needed. It is a
  usable prefix of the log, and 16 bytes for a recorder that updates a counter in its header.

The first branch is taken if three quarters of the first 4 KiB differ, or without space for the copy. That guess now chooses only the name of the bytes.
Some guess is needed: a writer that finalizes its header after the rename, and logrotate's `shred`, make the same system calls, and `NAME` should have the
later content for one and the earlier for the other. A generation that an overwrite has started ends this way only once more, after its rotation. Without
space it is patched without a copy, which is limit C.

A generation of size N thus uploads at most 3 N: the partial version before its first update, `NAME.overwritten`, and the last content. Each of the at
most two divisions adds a generation. A log that only grows writes nothing more to the card than before.

An independent test broke the invariant twice. A slot that was zero when it was copied never got its first record; `fill_preserved_zeros()` now adds it,
at one sync for each such patch. And a start uploaded the copy and began another from the patched capture, so the latest `NAME.overwritten` had updated
bytes. The log's header now names its copy until it is complete, and a start continues that copy.

## What no bounded design can remove

- **Intermediate contents.** A file of N bytes that is rewritten k times has had k N bytes. A database does that with each transaction, so keeping them all
  is [the unbounded upload of 0.2.0](bugs/updated_log_is_uploaded_repeatedly.md). Any bound in N must drop some, and a ring buffer looks like a database.
  `NAME.overwritten` or the `overwrite` gap record reports each such log.
- **The delay of an update.** No notification has the offset of a write, and inotify merges events, so an update with an append looks like an append. Only
  a read of all N bytes finds it, which takes more than 250 ms from some N on. A truncation before that has a gap record. The rates below that physical limit
  are a trade-off against the processor time and the card's bandwidth of every log that only grows.

## Options

| Option | Why not |
|---|---|
| End the generation at each difference | The unbounded upload |
| End it at the first difference only, and mirror afterwards | `shred` of a recording with an updated header loses it. A header that is finalized after the rename takes the rotated name |
| End it again whenever the size has doubled | Bounded, but an overwrite between two doublings loses lines |
| Never patch, and upload the first bytes and the last content as two versions | Doubles every recording, and completes a version of a database that never existed |
| A log of all replaced bytes | Unbounded for a database, and needs a program to read it |
| Hold the log's pages in a pipe through `splice`, so that they survive a truncation | Pins as much memory as the log has bytes, and ends with the process |
| Scan only logs whose writers lack `O_APPEND`, by `/proc/PID/fdinfo` | The service cannot read that of other users |

None of these was built.

## The scan

The old scan had 8 MiB per poll after a modification without new bytes, and otherwise 256 KiB: a minute for a log of 32 MiB. It also counted the bytes
that were appended meanwhile as compared. Now each modification requests one pass, in jobs of 2 MiB between which appends are captured. Two token buckets
pace it, each with a burst of 32 s:

| Log | Rate | Share of the time |
|---|---|---|
| Updated before, or modified without new bytes | 128 MiB/s | 10% |
| Any other | 4 MiB/s | 2% |

The share matters for a log that is not in the page cache, where the rate alone would take most of an SD card's bandwidth. Each log is also compared
at each poll for a minute after its last modification, since a mapping moves the modification time only with the first write to a clean page.

At first that applied only to logs with a known update, so the first one through a mapping was never found.

The minute assumed a writeback, which tmpfs never does and `vm.dirty_expire_centisecs` may postpone. The comparisons now end only after `sync_file_range()` has cleaned the
log's pages, which writes nothing that the kernel would not, and commits no journal. On tmpfs, ramfs and overlayfs they never end, within the budget of 4 MiB/s and 2%.
An overlay does not tell whether it is based on tmpfs.

A drain trusted the last poll unless a notification was pending, and so missed up to 500 ms of writes through a mapping. One more poll would still miss an
update, and an append beyond 8 MiB of written zeros. A drain now requests a reread: one search of all preallocated zeros, and one pass outside the budgets,
in the same jobs of 2 MiB. It therefore takes at least the time to read each followed log and its capture.

A notification starts a pass even if the stat is unchanged, and so does each poll within a coarse timestamp. At first only a new stat did, and 1 of 1,000 seeds
lost an update on FAT.

## Measurements

With `-O1` on a loaded machine; one log of 50 MB a day on ext4 for 150 s, as in [flash wear](flash-wear.md).

| Log | MB a day | Share of a core |
|---|---|---|
| Appends | 780, 789 | 0.6 to 0.7% |
| Appends to 100 MiB, so the scan never rests | 777, 777 | 0.7 to 0.8% |
| A header update with each append, synced every 900 ms | 3,149 | 0.9% |
| The same, every 2 s, since no upload waits for it | 1,592, 1,585 | 0.7 to 0.9% |
| **The same, with the patches in the journal, every 900 ms** | 796 | 0.8% |

A sync of the capture commits the file system's journal, since the capture has grown. A patch is now an entry of the frame that has the appends, with the number that `patch_count`
gave it. Each sync of a capture stores the count that it covers, and a start after a reboot applies the later patches in order, after the appends. So frames of an earlier pass stay harmless.
A patch drops the pending ones that it covers, and more than 24 KiB in one interval sync the capture as before. The interval of 2 s is gone, so updates are durable as soon as appends.

With an append every 20 ms for 40 s, which empties the bucket, the first update of a log of 1, 8 and 32 MiB reached the capture after 0.05, 0.59 and 2.6 s.
The next four took at most 0.11 s each. Without the copy into `NAME.overwritten`, 33 of 200 agent seeds fail.

## Without a token

A changed end counted as a truncation, and each transaction changes the end of a database. So each would upload it again.
An unchanged, nonzero block at a half or three quarters of a log above 64 KiB now makes it an update. A log that regrows unseen with such a block keeps its first
content in `NAME.overwritten`, by the invariant. A smaller database still gets a version for each transaction that the agent sees.

## Space and preallocation

- Low space emptied the capture of a deleted log, which a kill then lost. Only a log in the spool now gives up its capture.
- A spool that expendable files kept at `min_free_space` never had room for a capture. Their size now counts as free. Raising the reclaimer's target
  instead would delete 1 GiB of recordings for a log of any size. Until the first scan has listed them, they do not count.
- The search for the end of a preallocated log stopped after 4 MiB of written zeros. It now also reads the last block, and each poll reads 4 MiB further.
- A backup in `state_dir` waited for the next start if the spool had no space, as when the capture of the same log filled it. It is now retried every 5 s,
  and [continues its log from there](bugs/waiting_backup_loses_its_name.md).
- The gap record of an uncaptured generation had size 0. The header now keeps the lost size.
