# Read a rotation's copy outside the spool

## Problem

With `copytruncate` or `renamecopy` and an `olddir` outside the spool, the lines that were written while the agent was stopped exist only in the copy. The agent
reported a gap, although it could have read them.

## Design

Just before a generation would end without a source, a job looks for files with a rotated name of its log that are not older than its last write. The oldest one
that starts with **all** bytes of the generation, and has more, becomes its source. The file is only read. This also recovers the lines of limit A.

| Where to look | Result |
|---|---|
| The whole file system, as for a moved log | A moved log is proven by its inode. A copy has only its name and its bytes, so each further directory adds a risk of another program's file; and a log that was deleted would cost seconds each time |
| **Each `olddir` in `/etc/logrotate.conf` and `/etc/logrotate.d`** | Exact, on any file system |
| **Three directories below the spool's parent** | For other configurations and scripts; at most 100,000 entries |

A search at the start would have delayed every capture after each power loss, which also cuts the log. A gzip copy is decompressed into a file without a name, within
half of the space for captures. That needs `O_TMPFILE`, so not on FAT.

## Which log a copy belongs to

The first design took all captured bytes as proof, and listed a common banner as a remote risk. An independent test reached it without any fault: an idle
`can1/frames.log` had only its CSV header, and its version got the frames of `can0/frames.log`. The matcher for copies inside the spool had the same defect.
Bytes can select a generation, but never a log. `copy_identity.h` now decides that first, from the paths alone:

- If logrotate's configuration rotates logs into the copy's directory, the name must fit this log better than each of them.
- Otherwise, or if this log is not among them, the competitors are all followed logs and, outside the spool, every file of the searched tree. The copy must
  rank strictly highest for this log: by its name, then by being in the log's directory, then by the components that both directories share.

A tie continues no log. Inside the spool the file is uploaded under its own name; outside it stays, and the gap record reports it.

| Option, not built | Why not |
|---|---|
| Trust only the configuration | Loses the lines of every script and private configuration, even with one log |
| Let the content break a tie | After two rotations, the other log's unread generation has the header and none of its captured lines |
| Require a minimum of captured bytes | A banner has any length |
| Upload ambiguous outside files under a derived name | They may belong to a program whose files must not leave the truck |

## What remains

The gap record stays in every case, since the log may have had lines after its copy.

- A copy that the agent cannot find, read or decode: no reader can search every destination and format that a script may choose.
- [The copy of a generation of which the agent has read no byte](bugs/copy_of_unread_generation_is_lost.md).
- A log that the agent cannot see is no competitor: one outside the tree and the configuration, or an unfollowed one that shares an `olddir` inside the spool.
  Its copy passes if it has the same base name and all captured bytes.
