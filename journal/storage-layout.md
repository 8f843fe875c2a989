# A group-commit log or a file per upload; direct or buffered

## Problem

A busy server has thousands of slow uploads that each need a commit every second, and bursts of
5,000 small files per second. A file per upload is simpler, and operators could read it with `cat`,
but every commit of every upload is a flush, and every file costs two directory changes.

## Method

`storage_benchmark` drives either layout with the same load, without a network. The file-per-upload
side is `benchmarks/file_per_upload.h` in commit `760c289`. It has 64 threads and 61 directories,
commits on about the same schedule, and has no checksums, index or recovery. A slow device is imitated
by sleeping 5 ms in each sync, and these sleeps overlap freely. All of that favours the files.

Three alternating runs of 3 s, median and range; ext4 without a journal on a virtio disk. The machine
had a load average of 85 on 32 vCPUs, which inflates all CPU times. CPU is that of the process, so
kernel writeback is not charged to the buffered variant.

| Load | Flush | Measure | Log | File per upload |
|---|---|---|---|---|
| 4 uploads, 4 Gbit/s | native | CPU-s/GB | 1.02 (0.99-1.13) | 1.33 (1.32-1.35) |
| | +5 ms | CPU-s/GB | 1.16 (1.12-1.23) | 1.78 (1.36-3.29) |
| 2,000 uploads, 4 Gbit/s | native | CPU-s/GB | 0.72 (0.71-0.75) | 2.90 (2.76-4.49) |
| | +5 ms | CPU-s/GB | 0.80 (0.79-0.80) | 5.04 (4.90-5.11) |
| Files of 100 kB, 400 at a time | native | Files/s | 11,058 (10,490-11,843) | 3,478 (2,685-4,630) |
| | +5 ms | Files/s | 7,569 (7,498-9,033) | 2,918 (2,639-3,100) |
| | native | CPU-s/GB | 0.83 (0.82-0.84) | 8.8 (8.2-9.8) |
| | +5 ms | p99 from last byte to completion, ms | 95 (68-187) | 343 (325-419) |

The files win one measure: with four uploads and native flushes, a file completes after a median of
18 ms against 27 ms, since its last piece is not hashed and written together with others.

The first version of the comparison put all files in one directory and reached 730 files/s at
28 CPU-s/GB. `perf` showed 46% of the time in `openat`, spinning on the directory's lock, so that
measured my mistake and not the layout. Part of the remaining cost is ext4's search for inodes that
were not recently deleted, which it does only without a journal.

| The log with | 4 uploads, CPU-s/GB | Gbit/s of 4 offered | 2,000 uploads, CPU-s/GB |
|---|---|---|---|
| `O_DIRECT` | 1.09 (1.02-1.16) | 3.95 | 0.73 (0.71-0.84) |
| The page cache (the `fcntl` in `thread_disk.cc` removed) | 3.98 (2.56-4.90) | 2.36 | 2.72 (1.95-3.92) |

Dropping the pages after each sync would narrow that gap, and was not built.

## Choice

The log, with `O_DIRECT`. Only it reaches 5,000 files per second, and its batches are what allows
[parallel hashing](hashing.md). Buffered I/O remains as the fallback where a file system refuses
`O_DIRECT`.

It costs an index, the padding of each extent to 4 KiB, and reclaim. Uploads leave at different times,
so space is freed by punching holes instead of copying live data, which would double the writes. A
slow upload is scattered in pieces of half a second, so reading it from a rotating disk would be slow.

## A million uploads

The index keeps only block directories and Bloom filters in memory, and start-up replays only the
journal, so ten times the uploads need about twice the memory and start in under half a second; see
[the figures](../docs/performance.md#export). The worst gap at that size was the export of small
files; see [export.md](export.md).
