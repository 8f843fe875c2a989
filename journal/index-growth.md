# An index that only grows

## Problem

Records and tombstones are permanent, and `list` and `get` must keep their answers. The largest measured
store had a million uploads (792 MB). A server of the design's fleet gains that in two days, and 192
million in a year. Reading the code with that number gave four findings:

| Finding | After a year |
|---|---|
| A merge could cover the whole index, and admission kept that much free | 150 GB rewritten at once, and 150 GB unusable |
| A table's summary is one frame, built in memory and copied three times; it measured 3.9 bytes per record | A spike of 3 GB. At about 550 million records it passes 2 GiB, and its length overflows the checksum's `int` |
| Erased keys were dropped only by a merge that reached the oldest table | Every upload leaves one for its queue entry and one for each extent, so a video leaves about a hundred |
| Bloom probes derive from a 32-bit CRC | 4.5% more false positives, which cost one block read each. Left: it is part of the format |

## Changes

- **No merge exceeds 16 GiB**, which bounds its time, its summary (90 MB) and the reserve. The price is
  one more table per 4 to 16 GiB, each a block read for a scan. A damaged table is rewritten alone, where
  it used to be merged with all newer ones. No measured store reached the limit; the unit tests use 512 KiB.
- **An erased key is dropped when no older table's Bloom filter has it.** The limit needs this, since the
  oldest table is no longer merged. It is the only change that acts in the runs below.

`index_growth`, alternately, at a load average of 20 to 55. The larger size ran once, both at the same time.

| | Before | After |
|---|---|---|
| 1 million: mean bytes per record in the run's second half | 890, 926, 887 | 822, 794, 788 |
| 1 million: peak on disk, MB | 1,437, 1,479, 1,415 | 1,257, 847, 851 |
| 1 million: fill, s | 60, 49, 58 | 55, 44, 60 |
| 10 million: mean bytes per record | 895 | 783 |
| 10 million: at the end, MB | 7,566 | 7,328 |
| 10 million: peak on disk, MB; peak memory, MiB | 13,955; 590 | 9,475; 353 |

The peaks mostly show where in its merge cycle each run stopped. The benchmark has one extent per 16
uploads, so real traffic has more erased keys than it does. A first version with data in every upload
outran reclamation.

## Rejected

A record of 351 bytes holds its identity twice and its export key once, and every block is stored twice.

| Option | Gain | Why not |
|---|---|---|
| Deflate blocks of 64 KiB | 351 to 133 bytes on synthetic records with random hashes (zlib level 1; not built) | A new format version, so a server could not return to 0.1.0, and lookups decode four times as much |
| Omit the identity and the derivable key from the value | About half, by counting bytes | The same format change |
| One copy of each block in a cluster | Half | One flipped bit would cost the whole replica |
| Expire old records | Unbounded | `list` and `get` would change their answers |

A server receives 3 to 7 TB a day, so a year's index equals about an hour of its traffic. Disk space is
not the limit, and did not justify a one-way upgrade.

## What remains

The limit is the refill of an empty replica, at about 10,000 records a second: each record is looked up
and committed by itself, a page at a time. That is 5 hours for a year's records, and compression would not
change it. Sending whole tables of evicted records would. The audit after each start and each pass of the
scrub also read every record, in the background.
