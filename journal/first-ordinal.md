# When `send` may store bytes under a reserved ordinal

`send` has no epoch, so it reserves an ordinal for each name. An `Open` that the truck has abandoned can
reach a server late, for example one that was paused. If that server reserved and opened by itself, the
attempt would be higher than a removal in between, and would bring back the removed file's first 256 KiB
as a partial version. Release 0.1.1 had a confirmation round trip for this (`abandoned-opens.md`).

| Option | Result |
|---|---|
| The server reserves and opens | Rejected for the reason above |
| Reserve, then open with the ordinal | Safe. A resumed file needs 4.5 round trips to its first byte, and P2 allows 3.5 |
| The server buffers speculative bytes until the truck names the ordinal | Built first. Wrong guess: I expected it to hide the round trip. `AssignOrdinal` queued behind up to 128 KiB of those bytes and their losses, and most of 77 failures in 2,000 seeds were "no progress from 0 s" |
| The same, with three additions | Chosen; 11 of 2,000 after the first two, none of them of this kind |

1. **A name's first ordinal needs no confirmation to store bytes.** Every other reserved ordinal is higher,
   so a tombstone that covers any of those covers it too. The Seal still waits for the truck: otherwise a
   lost reply would complete one file under two ordinals, with two events.
2. **Any other reservation returns the size in the entry server's store.** The truck continues from there
   at once, and the reassembler holds those bytes until the coordinator confirms the resume offset. If the
   guess was too high, the upload is opened again.
3. **A new pool sends only 2 KiB before its first reply** if it has no ordinal. A resumed file through a
   70 kbit/s proxy had 62 kB of duplicates ahead of the ordinal (seed 1418). This costs `send` one round
   trip: `small_file` takes 0.09 s in the simulation, not 0.08.

The agent has its ordinals without asking, so its small files take one round trip (`source_test.cc`).
The first addition is checked in `models/first_ordinal.m` (5,700 states). Storing under any other unconfirmed
ordinal undoes a removal there, and sealing under the unconfirmed first one gives a file two events.
