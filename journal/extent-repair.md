# Repair per extent

Supersedes the mechanism of [read-errors.md](read-errors.md).

## Problem

Release 0.1.1 had two repairs. A read error replaced extents, through a reader that the cluster
installed in the store with a setter. A checksum failure set `is_damaged`, and the next writer dropped
the whole copy. With one flipped bit in a different extent of each of three replicas, every extent had
two intact copies, and yet all three copies were dropped: a saved file was lost.

## Options

| Option | Fault |
|---|---|
| Use the read-error path for checksum failures too | The store keeps calling upward. A single server, whose only other copy is the truck's, still needs a second mechanism. The queue is in memory, so after a restart the copy counts as intact. |
| `find_damage()` and `repair_range()` for the cluster to call | Each source (replica, archive, truck) needs new code, and extent boundaries differ between replicas. |
| **Lower the copy's intact size, and let ordinary appends repair it** (chosen) | Only the first unusable extent is known at a time, so N separate faults take N fetches in sequence. |

Every source already knows how to continue a prefix, so no layer above the store has a repair path
of its own. `DamagedCopy` keeps the size and hash of everything that was stored, and the hash state
at the first unusable extent. That state is what `Opened` must give a truck, and continuing it to the
end verifies the repaired copy by SHA-256 at no extra read. The price is one pass over the copy from
its start when damage is first found. A pass records its progress every second.

Marking a copy as damaged no longer destroys anything, so a read error is recorded in the same way.
The pass is the second read: if it succeeds, the record does not change. Damaged copies are tried
again every 10 s.

## Details that were not obvious

- A writer's window can be smaller than an extent of 1 MiB. The bytes of an incomplete extent are
  therefore reported as released while they wait, or flow control deadlocks.
- A read of several extents that fails is repeated for the first one alone. Otherwise an intact extent
  before a damaged one cannot serve another replica's repair.
- A copy that contradicts a merged Seal is kept as `MismatchedCopy`. The first draft dropped it, as
  0.1.1 did, but its bytes may have been reported as committed, and only the cluster knows whether a
  verified copy exists.

## Repair from an altered object

A cluster seed flipped a bit of an evicted object in a directory, where one range cannot be verified.
Repairs copied it to two replicas, and their mismatched copies then made `send` of the intact file fail
permanently. A repair now checks the whole object before its first read. Since the object can still
change after that, a writer also drops a copy that contradicts an exported Seal, and takes the truck's
bytes.

## Many small copies

The audit's `read-errors` failed twice on a loaded machine, with 47 and 493 of about 1,150 copies unrepaired after 40 s. The first
guess, a slow scrub, was wrong: with 3,000 files of 5 kB it had found all after 5 s, while repair ran at 480 copies/s. Each repaired
range gets a segment of its own, for two syncs, and only two passes ran at once. The limit now counts bytes, which allows eight
small passes, or half of the disk threads: 64 copies take 16 sync times instead of 64. Sharing the upload batches' segments would
save the files too (3,000 copies leave 3,000), but a replacement must be read back before the index names it.
