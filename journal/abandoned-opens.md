# Open requests that a truck has left behind

Superseded by [version-model.md](version-model.md).

## Problem

The audit found `haul get` returning an older version for good. An agent sent version A to a paused
server, moved to another, and saved A and then B. When the first server resumed, it read the old
`Open`, found A complete, and completed it again with a new sequence number, as a repeated upload
must. The same request could start a removed upload again.

I had known the mechanism and called it an operation that never returned. The history checker
exempted every upload with more than one `Open`. But the truck had been told that A was saved before it
sent B, so this breaks P7. With an idle agent connection it reproduced in 3 of 3 runs. Without the
exemption, 23 of 800 seeds of `haul stress cluster` failed.

## Options

| Option | Verdict |
|---|---|
| A server that notices its own pause resets its sessions | Misses partitions and delayed packets |
| A token per attempt, stored with the completion | Changes the wire and the stored format, and X, Y, X needs every earlier token |
| Adopt an existing completion instead of repeating it | X, Y, X would leave Y as the latest |
| Ask the truck to open again, then take a new number | The second `Open` can wait in a paused server too |
| Choose the number, ask the truck to open again, and use that number | Chosen |

The number is above every completion that preceded the attempt, and the second `Open` proves that the
attempt was still running when it was chosen. A late use of it is therefore harmless. It needs no new
message: released trucks already obey `Failed` with *should reopen*. The session keeps the number for
30 s, or until a `Close` of the failed handle, so that a later attempt cannot inherit it.

A review found three holes in the first version. The truck sent no `Close` for a handle that had failed.
A delayed second `Open` could undo a removal that followed the confirmation, which now names the last ended
generation. And an upload that resumed with fewer than two current replicas could take its number from too few.

A first upload costs nothing more. A repeated or removed one costs one round trip. Without the
exemption, seeds 1 to 2,500 of `haul stress cluster` pass.

## What remains

- The number is above the highest of each replica's whole store, not of that name. If a server whose
  highest number leads the others' is paused between choosing and sending it, it can still exceed a later
  version's. Numbers per name would close that, at the cost of an index scan per completion.
- A single server does not ask. Its truck has no other server, so only a middlebox that holds back a whole
  abandoned connection could do the same.
- A truck of release 0.1.0 sends no such `Close`. If it drops an upload between the two `Open` messages, and then
  sends another version and that one again within 30 s, the other version stays the latest.
- A session's pending numbers, at most 256, do not count toward the memory limit.
