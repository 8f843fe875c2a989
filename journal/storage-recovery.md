# Recovering the store after crashes and damage

## Problem

A reported offset must survive power loss, a failed `fsync` and a flipped bit. A virtual disk may
keep unsynced direct writes, so killing real machines proves little about the order of syncs.

## Design

The store does all I/O through `Disk`, and the tests run it on `SimulatedDisk`. At a power loss that
disk keeps, drops or tears each unsynced write (blocks at random, one sector filled with noise) and
applies a random subset of the unsynced directory changes. A failed sync drops the dirty data but
leaves it readable, as Linux does, and the next sync succeeds.

| Decision | Rejected | Reason |
|---|---|---|
| A log-structured index written here, on `Disk` | SQLite or RocksDB | Their I/O and threads would bypass the simulated disk and the virtual clock, so the simulation would not run the production commit. Not measured. |
| Every index frame is written twice | One copy with a checksum | A flipped bit in the last record would look like a torn write, and silently undo a reported commit. It doubles the index. |
| A file whose write or sync failed is never written again | Retrying the sync | The retry succeeds without the data. |
| One segment per concurrent batch | One shared log | A sync error is reported once, and must belong to exactly one batch. |
| Data is synced before the journal record is written | One sync for both | Recovery then reads no data. It costs a second flush per commit. |

## What the tests found

1. **A failed record came back.** A journal write fails after part of it reached the cache. The next
   start does not see it, reuses its sequence number, and after a power loss both versions exist.
   Now every start begins a new journal with the last record, and a later file overrides earlier ones
   from its first record on.
2. **It came back another way**, first at seed 15,150 of the random fault test, after 100 seeds had
   seemed enough. A table replaced the journals, and their removal was not synced. The power loss
   restored the journal with the failed record but not the one that overrode it, and the record named
   a segment that had been deleted as unreferenced. No reported byte was gone, but the upload read as
   damaged. Journals are now removed oldest first, with a directory sync after each.
3. **Freed space leaked.** The index forgot a removed copy before its holes were synced. Syncing the
   segment from the reclaim job would be wrong while a batch writes to it, because that sync could
   consume the batch's error. Copies in an open segment are now punched at once, and punched again,
   synced and forgotten after it is sealed.
4. **Index damage accumulated unseen.** The cluster simulation flipped bits in both copies of a block
   of a running server (about 0.5% of seeds). The server looked healthy but could not have restarted.
   The scrub now verifies and rewrites the index too, and reports what it cannot repair.

A wrong guess on the way: the scrub test seemed to hang in the scrub. Its polling of the statistics
started a `statvfs` job on every call, so virtual time advanced by microseconds.

## Results

`storage_test` cuts the power at every step of a workload that rotates segments and merges tables
(over 150 steps, three tear patterns each). After fix 2, 100,000 seeds of the random fault test
passed, with twelve crashes each amid failing writes, failing and slow syncs and a full disk:

    storage_test --gtest_filter='*FailedSyncsKills*' --gtest_shuffle --gtest_repeat=400 --gtest_random_seed=1000

The five runs started at 1000, 2000, 3000, 4000 and 5000. Each bug below was applied by itself to a
scratch copy.

| Planted bug | Failing tests of the 12 in `StoreFaultTest` |
|---|---|
| No sync of data | 9 |
| No sync of the journal | 5 |
| No directory sync after creating a file | 6 |
| A failed sync is retried | 1 |
| One copy of each frame | 2 |
| No checksum of data | 3 |
| No scrub of the index | 2 |

## Left open

Damage to both copies of the last journal record is still taken for a torn write. A cluster repairs
that at catch-up. A single server starts a new generation when the truck reports a higher offset, but
a completion in that record is lost.
