# One block per sync, for all followed logs

## Problem

Following one log of 50 MB a day wrote 4,470 MB a day to an ext4 card, against 284 MB without the agent. Twice a second the agent synced the log, which
commits the file system's journal, and wrote both copies of its state: about 25 kB for 290 bytes. The target is 1 GB.

The syncs keep an invariant: no byte is sent under an upload id unless a later run can send the same byte. Replicas merge prefixes without consensus,
so a second content under one id is a fork.

## Options

| Option | Result |
|---|---|
| A longer interval | About 3 s would be needed, but an append must reach `get --follow` within 1.5 s |
| Send before any sync, and sync only what is uncommitted after 3 s | The least wear. But after a power loss a replica may have bytes that the truck lacks, so the id can neither continue nor be sealed. Every power loss would leave a partial version, and send the log again |
| The last bytes in the state's journal | Two blocks for each sync: 786 MB a day at 900 ms, before the log's own writes |
| **A preallocated journal of appends** | One block for each sync, however many logs grow, and no commit of the file system's journal |

Only the last was built; the figures of the others are calculated.

## Design

Every 900 ms the agent writes the new bytes of all captures as one frame into `.haul-captures/journal`, syncs that file, and only then offers the bytes
to their uploads. The first append after a pause is synced at once. When its 512 KiB are used, the captures are synced and the journal starts again.
A start replays it. More than 24 KiB of one log, and every change other than an append or a [patch](capture-overwrites-and-space.md#measurements), sync the capture directly.

The record is written once, with `relies_on_capture`: the capture then stands for the hash state, so `models/growing.m` applies unchanged. An update in
place durably moves the generation's change time before the first byte changes, and that ends the id.

So every byte is durable after 900 ms and one sync, not only the uncommitted ones after 3 s. A log without a capture still syncs itself and the state.

## Measurements

One log of 50 MB a day on ext4, with the link up: the device's written sectors over 100 to 240 s, scaled to a day. The delay is that of the benchmark
`freshness`, from an append until `get --follow` returns it at 55 ms, in three runs on a loaded machine.

| | MB a day | Delay at p99 |
|---|---|---|
| No agent | 270 | |
| 0.2.1, from the study and the manual | 4,470 | 1.09 s |
| Every 750 ms, with a journal of 1 MiB that the first append creates | 1,242 | |
| Every 750 ms, with 512 KiB that the first capture creates | 852, 894 | 0.96 to 0.97 s |
| **Every 900 ms** | 766, 768, 772 | 1.11 to 1.12 s |

The first figure of the agent counted the journal's preallocation in a run of 240 s. Other file systems were not measured.
