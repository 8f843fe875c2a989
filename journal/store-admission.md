# Sharing the disk among trucks

## Problem

Release 0.1.1 reserved an upload's whole declared size when it opened, and checked nothing afterwards.
One truck could declare 1 TiB and keep all others out for ten minutes. A reservation that expired under
an open writer let 450,000 bytes pass a quota of 100,000. Empty files were free, and 12,000 of them with
long names filled a 300 MiB disk under a quota of 1 MiB. A growing file has no size to reserve at all.

## Options

| Option | Fault |
|---|---|
| Hard increments, renewed as bytes arrive | Renewal is asynchronous when the space must be measured, and a truck multiplies the increment by its open uploads. |
| No reservations | On a nearly full disk every upload starts and none finishes, so nothing can be evicted. |
| **Check every byte; reservations only keep new uploads out** (chosen) | Two uploads that each fit, but not together, can both start if they exceed a truck's share. |

The limits no longer depend on a reservation, so its expiry cannot break them, and it can
yield freely: it ends with the last writer, after 5 s without a byte if another upload would be
refused, and a truck has at most half of what the others leave. An interrupted upload no longer stays in
memory either.

The first share was 128 MiB and 1/16 of the disk. The system test that passes eight files of 9 MB
through a disk of 24 MiB then stopped: all eight were admitted and none finished. A truck's own uploads
now count in full against its further ones, which harms nobody else. The same test showed that a
journal of 16 MiB could by itself fill a small disk for good, so it is now at most a quarter of the margin.

## Records

A record outlives eviction, so charging it to the quota for ever would stop every truck in the end. A
copy instead counts as at least its record's size, which changes nothing for ordinary files. All of a
truck's records have a separate limit, a quarter of the disk; a real truck's take 0.4 GB a year.

## The index's memory

Every table kept its Bloom filter and the last key of each block in memory, outside `limits.memory`:
12 bytes for an ordinary record, 2.4 GB after a year, and a quarter of each block with names of 4 kB.

| Option | Fault |
|---|---|
| Shortest separators in place of last keys | No gain when names share their first 4,000 bytes. |
| Prefix compression | No gain when they differ early. |
| Larger blocks for long keys (built first, and kept) | Bounds the ratio, but memory still grows with the records. |
| **Partitions of 64 blocks, each with its own filter, in a bounded cache** (chosen) | A miss costs one more read for each table. |

Only one key for each MiB of entries stays in memory, and a merge builds one partition at a time. The
cache discards in insertion order: keys sort by truck, so the partitions in use are few and return at
the cost of one read.

Replication (640 MiB), export (128 MiB) and the index now take shares of `limits.memory`. Its default
rose from 2 to 3 GiB, which leaves the receive buffers as they were.

## The rules of 0.3

A worker hashes many uploads' bytes, appends them to a segment with `O_DIRECT` and syncs. Offsets are reported
once a synced journal record covers them. Small files, last bytes and urgent files have batches of their own; from 32 uploads on, other bytes wait up to 32 ms for a shared one. Bytes from before a resume are read back before completion. The truck waits
while that advances. If it gives up, the server reads on and completes the version.

### Admission

An upload that cannot fit, or exceeds its truck's quota, is refused with exit code 75.
`minimum_free_space` stays free, as does room for an index merge. Uploads reserve their expected size: one truck at most
half of what the others leave, and only while it sends. An upload grows only while all of its rest fits, so prefixes do not
block each other after a restart. A commit is padded to 4 KiB, and a file with more padding than bytes, such as a slowly followed log, counts
as its padding. Evicted uploads count toward no quota, and only the free space limits a repair or a handoff.
Without `truck_quota`, a truck that holds more than half of the disk leaves the last eighth to the server's other trucks.
After a refusal, a server that evicts exports the prefixes of files, but not of streams, that have been idle for 5 minutes, whatever `partial_idle_time` says.

| Fault | Result |
|---|---|
| A data write fails | Its uploads resume from their last offset. |
| Journal writes keep failing, or the file system has become read-only | The server is unready and only reads. |
| A read of an unfinished upload fails | The upload pauses. After 15 s of errors the extent counts as damaged. |
| The disk is full | Eviction and removal continue, also after restarts. Uploads may use half of `reserve`, as may the records of delivered events, and a catch-up another fifth. A replica that has missed more stays unready until space is freed, and still applies the removals of its copies. |
| An index file is deleted, truncated, or damaged in both copies | The server gives no answer that depends on it. Start with an empty directory, or accept the loss as the message says. |
| The disk is not mounted, or is another server's | The server answers nothing: a marker in `state_dir` records the store and its mount point. |
| The directory was deleted | Peers or the archive refill it; peers do so also if the host served another installation before. Without them it takes uploads, but calls no file absent until the marker is removed: `list` and `erase` exit with 75, and so do `get` and `remove` of an unknown file. |
