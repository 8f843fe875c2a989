# The cost of an export, and failures that stay local

## Problem

Release 0.1 made four requests in sequence for a small file, on blocking threads, and downloaded every object again. One
failed part restarted the whole object, so with every 50th request failing a file of 64 parts never finished. One backoff
served all uploads and one all events, and an event held its upload's slot: a slow webhook or one refused truck stopped the rest.

## Decisions

| Decision | Rejected | Reason |
|---|---|---|
| One conditional PUT with the Seal's SHA-256 as its checksum | Reading first and reading back | The endpoint's echo proves the bytes, and a small file is not hashed at all. Without an echo, the object is still read back |
| A multipart upload hashes each part and the whole stream | The parts alone | The endpoint verifies only the parts, so nothing else would catch a wrong assembly before the copies are evicted |
| Retries above the `Target` interface | Inside the S3 client | The simulation and the directory get them too |
| libcurl's multi interface on its own thread | The ingest thread; a thread per request | It uses 0.3 ms per small file, nearly as much as the ingest thread's share |
| A backoff per version, and a quarantine with four slots for trucks whose last result failed | A circuit breaker per destination | One truck's failures would open the breaker for all. With a backoff per version alone, an outage would keep every slot busy reading the disk |
| One queue and one scan per destination; slots per size class | One queue | A full queue of events would stop the scan for exports, and eight huge files would stop all small ones |

## Figures

`benchmarks/export_rate.py`, a stub at 25 ms, an idle 32-core AMD EPYC, three alternating runs. The rewrite came as a whole,
so the gains of the single request and of the asynchronous client were not measured apart.

| | 0.1.1 | New |
|---|---|---|
| 100 kB: files/s | 285, 280, 284 | 1,854, 1,921, 2,050 |
| 100 kB: CPU ms per file | 2.25, 2.28, 2.09 | 1.11, 1.15, 1.07 |
| 100 kB: peak MB | 60, 57, 60 | 202, 186, 191 |
| 50 MB: CPU-seconds per GB | 2.59, 2.59, 2.57 | 2.61, 2.53, 2.52 |
| 50 MB: peak MB | 372, 386, 377 | 184, 184, 197 |
| 3 MB: files/s, healthy | | 167, 198, 184 |
| 3 MB: files/s, 5% of requests failing and one truck refused | | 154, 183, 165 (92.5%, 92.5%, 89.5%) |

The goal of 2,000 small files a second is missed by 4% at the median. The time includes the server's start, and the stub is
one Python thread that needs 0.42 ms per file, so it cannot exceed 2,400. On a busy machine, a file cost 0.37 ms on the ingest
thread (a ceiling of 2,700), 0.31 ms on the HTTP thread and 0.90 ms on the disk threads, much of it in context switches: each
step looks the record up in the index again. A cache of recent records is the next step. Three servers on that machine reached
690 files/s in one run, at a load average of 56.

A wrong expectation: without the read-back, large files would cost less CPU. They cost the same, since both releases hash them
twice and the stub has no TLS. Files of one part, which are not hashed, cost 1.15 CPU-seconds per GB.

## Memory

Ten files of 100 MiB to an endpoint that does not echo checksums, in MiB above the idle server, with glibc's allocator. The
budget is 128.

| Change | Peak |
|---|---|
| Leases for parts and read-back ranges | 190 |
| The store reads no extent beyond a part; before, a slice pinned a buffer of 4 MiB | 168 |
| Response buffers are allocated on the caller's thread, and so in its malloc arena | 156, 155, 159 |
| Leases get seven eighths of the budget | 149, 153, 137 |

## The last tenth

All on a virtual machine of 8 cores, alternating, three runs each.

| Step | 100 kB files/s | CPU ms per file |
|---|---|---|
| Before | 974, 1,155, 1,153 | 1.62, 1.32, 1.47 |
| A cache of recent index lookups | 1,118, 1,028, 1,071 | 1.25, 1.23, 1.32 |
| The stub keeps digests instead of contents | 1,894, 1,734, 1,862 | 1.03, 1.07, 1.01 |
| 1,024 slots for 512 connections | 2,083, 2,046, 2,042 | 0.97, 0.98, 1.00 |

The cache was the announced next step, and a wrong guess about the rate: it saved a tenth of the CPU time in those runs, and no
time. No thread was above half a core. The first limit was the benchmark itself: on this machine the first touch of each page of the
stub's gigabyte was slower than the export. With that stub, the build before this section already gave 2,187 and 1,938 on another
such machine, so only the last row is a gain of the product's rate.

Timers around each step showed the second limit. A file held its slot for 240 ms, of which 110 were the PUT; the manifest, the commit
and the eviction need no connection. 512 slots over 0.24 s are 2,100 files/s, and the server's start took the rest.

With faults, files of 3 MB now export at 94.2%, 94.4% and 90.1% of the healthy rate. The stub receives each body before it refuses
one in twenty, so about 95% is the limit. In the timed run the steady rates differed by 2%; the remainder was a fixed 0.5 s for the refused
truck's 500 files, in a run of 4 s.

A later series of 100 kB files, alternating with 0.1.1 on a newer build, gave 1,730, 1,863 and 1,762 files/s at 1.2 ms of CPU each. The
two builds were not alternated, so the machine and the code are not told apart. The target of 2,000 is not reliably met.

## The rate under faults has no margin

A later series of three alternating pairs, on 32 vCPUs beside three other benchmarks, gave 237, 229 and 229 files/s with faults
against 266, 277 and 268 without: 89.1, 82.9 and 85.7%. The series that reached 94% had a healthy rate of only 245. The rate with
faults is about 230 in both, so it may be bound by retry delays that hold export slots, and not by the machine. That is untested.
