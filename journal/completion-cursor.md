# A cursor over completions

**Problem.** A pipeline wants each completed file once. A completion's date is that of its entry server, and it may commit long afterwards, as when one
replica has stored it and was then cut off. A cursor that is a time therefore misses files.

| Option | Verdict |
|---|---|
| A date or a proven age, with a margin | Any margin is a limit on lateness |
| Positions in the manifest streams | Exact, but only after the export, only with an archive, and checkpoints delete them |
| A digest for each truck and hour | Every deletion changes it, and the servers would have to keep digests |
| Each server's change sequence alone | Misses nothing, but repeats a file at its export, its eviction and each refill |
| **Change sequences and root numbers select candidates; the file remembers what it has printed** | Chosen |

A commit changes a record on two replicas, and a server's position advances only if it has answered for every page. So a completion is a candidate at
least once, unless its record has left the index. Then the truck's root has a higher number, and the client lists the segment entries beyond the number
that it knows. It then forgets their hashes, so the file follows the active data; without an archive it grows with the history.

A new disk has no position, and is listed whole once. The file does not name its cluster: used with another one, its root numbers would hide files.
