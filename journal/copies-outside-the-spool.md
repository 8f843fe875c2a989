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

## What remains

The gap record stays in every case, since the log may have had lines after its copy.

- A copy that the agent cannot find, read or decode: no reader can search every destination and format that a script may choose.
- The copy of a generation of which the agent has read no byte, as after a second rotation during one stop. Nothing ties that file to the log, and the agent
  uploads nothing from outside the spool without such evidence.
- If a generation has only a banner, a file of another log with the same base name and banner can pass for its copy.
