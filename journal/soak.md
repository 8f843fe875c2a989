# The soak

**Problem.** No test ran for more than minutes, so none could show a leak, or a table that grows with each file, deletion or restart.

## Method

`benchmarks/soak.py OUTPUT_DIR` runs five servers with etcd, exporting to a versioned MinIO bucket and evicting. `catalog_delay` is 2 minutes, and retention deletes everything after 6.
200 generated trucks save 20 files a second, unevenly, at 1% of the mix's sizes and an RTT of 20 ms. Three agents each follow a log that rotates every 15 s, and save clips of up to 20 MB.
It takes about 1.5 cores and 2 GB of disk.

A round lasts 2 minutes and has each fault once, for 2 to 10 s: a kill, a pause, a wipe and a clean restart of a server, and a kill of MinIO and of etcd. The next fault waits for the recovery.
Two servers and the agents never restart, and their resources are judged.

About once a minute, an audit lists all files and the bucket, reads 40 files back, and puts one more truck on hold for 12 minutes. Every held or unexpired file must be listed with its hash,
and be in the bucket 2 minutes after its save. Every other one must have left both 5 minutes after its expiry.

**The criterion was fixed before the first run.** After the first third, the run has four windows. The last one's median may exceed the first one's by 10% for memory and open files, by one thread,
by 15% for files, by 25% for the index, the data directory, other objects and requests, and by 50% for times to saved; most also have a small absolute tolerance. `tests/test_soak_checks.py` shows
that a leak of 1 MB a minute fails it, also inside a sawtooth, and that the audit detects missing and remaining files. One thing changed after the first run: roots are counted apart.

## Runs

The load average was 70 to 570 on 32 processors, from other work. **Neither long run reached an hour.** My sampler parsed the output of `haul status` that a kill had cut short,
and raised an exception; it now reads `/metrics`.

| | b9858b2d, `-O2` | With the cache's fix, `-O1` |
|---|---|---|
| Minutes; faults | 42; 120 | 44; 126 |
| Files saved; seen in the bucket and then deleted; read back | 46,511; 41,166; 1,208 | 48,946; 42,614; 1,247 |
| Wrong answers, lost or held files deleted, expired files left | 0 | 0 |
| Longest time to saved; longest recovery from a fault, s | 6.8; 14 | 7.7; 17 |

The first and the last window, of the two servers that never restart:

| Series | First run | Second run | Verdict |
|---|---|---|---|
| Server's memory, MB | 484 to 620; 524 to 626 | 514 to 590; 475 to 626 | **Grows** |
| Agents' memory, MB | 26 to 24; 22 to 22; 20 to 24 | 17 to 21; 23 to 27; 23 to 23 | **Fails** for three of six |
| Open files | 70 to 71; 100 to 90 | 67 to 66; 88 to 75 | Level |
| Threads | 53 | 53 | Level |
| Index files, MB | 6.1 to 5.8; 5.3 to 6.1 | 5.9 to 6.0; 5.7 to 5.6 | Level |
| Data directory, MB | 13 to 13 | 13 to 12 | Level |
| Files in the bucket | 7,665 to 7,506 | 7,709 to 7,553 | Level |
| Objects below `.haul/` | 5,827 to 9,860 | Without roots, 4,363 to 4,797 | **Roots grow** |
| Archive requests a minute | 27,300 to 27,900 | 28,800 to 28,900 | Level |
| Time to saved, median; p99, s | 0.07 to 0.11; 1.0 to 1.2 | 0.10 to 0.04; 1.3 to 0.8 | The median **fails** in the first run, whose load average rose to 430 |

## What grows

**A server's memory** rose by 18 MB a minute for 20 minutes, from 180 MB, and by 1 to 3 MB a minute at the end.

- My first guess was the segment cache. It charged three times the encoded size of its parts, but the encoding omits empty fields. It now counts what the decoded value has allocated.
  Listing 270,000 cataloged records grows a server by 194 MB instead of 242 (one run each); the cache's limit is about 150 MiB. **The guess was wrong for the soak:** the second run's curve is nearly the same.
- heaptrack, over 4 minutes with `limits.memory` at 512 MiB, found 87 MB live: 46 in the store's batch buffers, which grow to the largest batch, 18 in the segment cache, 3 in `RecentChanges`, and
  the rest in socket buffers and the placement. All of these have limits, and nothing else was above 1 MB. The run is too short to exclude a small leak.
- With the default limit, the caches and buffers explain about 300 MB above the start. The remaining 150 MB or so are probably free memory: that heap has 48 arenas with huge pages, and is never trimmed.
  **That is not proved.** With 512 MiB the heap is ordinary, and the servers had 111 and 123 MB after 11 minutes.

A run of 10 minutes with `--memory-mib 256 --max-age 60 --catalog-delay 20` ended normally, with 30 faults, 12,051 files and no wrong answer. It was meant to fill the caches early, but its memory
still rose, from about 70 to 88 MB between the windows, and one server's open files from 80 to 100. So that run did not show a server's memory level either.

**An agent's memory** moves up and down between 14 and 28 MB, and its heap is trimmed in steps of 8 MiB. That exceeds the tolerance of 2 MB, so the criterion cannot tell it from a leak of a few MB an hour.

**The catalog's roots** are never deleted, since a slow writer could create a deleted number again ([holds-and-segments.md](holds-and-segments.md)). The soak adds 130 a minute. With default settings that is two a day
for each active truck: 88 million objects a year at the target. Anonymous entries also stay for each deleted file. Both are in the archive, and neither raised the rate of requests.

## Two full hours

Two runs of an hour at 006b31c8 ran side by side, one with the default `limits.memory` and one with 512 MiB. Each had 180 faults and saved 73,496 files, and **no answer was wrong.**

| First and last window | Default | 512 MiB | Verdict |
|---|---|---|---|
| Servers' memory, MB | 543 to 604; 544 to 623 | 145 to 165; 139 to 157 | **Grows**, by 11 to 15%, where 10% is allowed |
| Agents' memory | One of three fails, 16 to 24 MB | Two fail, 22 to 25 and 13 to 21 MB | **Fails** |
| Open files | 74 to 84; 85 to 84 | 71 to 78; 80 to 82 | **One fails** |
| Index, data directory, threads, objects, requests, times to saved | | | Level |

**So the soak fails its criterion.** heaptrack followed one server of a third run from its 12th minute to its 25th. Of the 72 MB that were allocated in that time and still live, 21 were two running reads, 17
`RecentChanges`, 7 peer buffers, 7 the segment cache and 5 the digests of `ChangeMerger`. Each has a limit, and the digests take hours to reach theirs of 17 MiB. That fits a slow approach to a
bound, but it does not exclude a leak of 1 MB a minute. A run of a day would tell.

## Also seen

- A file costs 24 archive requests here, over its export and deletion. Retention passes every 3.6 s, so almost every deletion writes its own manifest, and deleting that takes four requests. With real ages a pass deletes in batches.
- A GET of a root reserves 64 MiB of address space, 870 MB at the peak, which never becomes resident.

## Not covered

`commit_through_archive`, webhooks, map changes, restarts of agents, and the `packet` network. The audit compares the bucket's keys, and reads bytes only through the servers.
