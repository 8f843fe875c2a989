# Repair after a read error

Superseded by [extent-repair.md](extent-repair.md).

## Problem

A checksum failure marked a copy as damaged and repair fetched it again. EIO only raised
`haul_disk_errors_total`: the record still claimed the bytes, so the cluster had two readable copies
and counted three. Unlike a checksum failure, EIO proves nothing about the data. A cable, a controller
reset or a lack of file descriptors looks the same to the store and ends by itself.

## Options

| Option | Fault |
|---|---|
| Mark the copy as damaged after N failures | The flag is durable, and opening a writer drops the copy. With the other replicas lost during a long transient error, the last copy is destroyed and the generation ends. No N excludes that. |
| The same, after another replica confirms that it has the bytes | The copy is dropped after the first 4 MiB have arrived; the source can fail before the rest. |
| Fetch a second whole copy, then switch | A record names one copy, so this changes the format. It moves 4 GiB for one sector. |
| Overwrite the extent in place, so that the drive remaps the sector | Only its lane may sync an open segment, and a segment that cannot be opened stays lost. |
| **Write the extents to a new segment and switch their index entries** (chosen) | One small file for each repaired range of up to 4 MiB. |

The chosen design has no threshold to tune: a wrong guess costs one needless copy of 4 MiB. The stored
CRC-32C verifies the fetched bytes, also those of a prefix. The old extents move under an unused copy
id in the same journal record, so the ordinary reclamation frees them, also after a crash. No record
and no peer message changes, so release 0.1.0 serves as a source and opens the directory afterwards.

## What the work uncovered

- A read that was planned before the switch can meet the punched hole and fail its checksum, which
  would mark a good copy as damaged. A read now starts again if a replacement overlapped it.
- One segment that could not be opened stopped all reclamation, since every round began with its
  copies and failed as a whole. The system test with an unopenable segment confirmed it. Such copies now
  wait apart.

The cluster simulation has a new fault, unreadable sectors, which outlasts the end of the other faults.
One of its first 5,000 seeds (3396) stalled a truck permanently: an uncommitted prefix lay on one disk alone,
unreadable, and the two others had restarted and could not know that they had never acknowledged it.
Release 0.1.0 waits in the same way. Having the failing replica answer "absent" would end their repair,
so the prefix would keep one copy after a transient error. They now mark their own copy as unrepairable
after five reads in which every source answered, and keep trying. That ends no generation, since the
failing replica still claims its bytes. The cost: with a second fault, a wiped disk, `list` can show a
shorter prefix than was committed for as long as the error lasts.

## Left as it is

A replica with an unreadable copy still counts toward a quorum until the repair ends, since a durable
or replicated flag would bring back the first option's fault. A single server has no source to repair from.
