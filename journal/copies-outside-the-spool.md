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
half of the space for captures. Without `O_TMPFILE`, as on FAT, that file briefly has a name in `.haul-captures`.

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

## Generations that the agent never read

A second rotation during a stop leaves a copy that starts with no captured byte. The same search now also takes the copies that are dated after the generation's last write,
up to the copy of a successor. It runs when a generation ends, and at a start if the log was empty and has been modified, or has moved out of the spool.

Such a copy must be in the directory of the generation's own copy, or in the `olddir` that logrotate's configuration gives the log. A log that was empty has no own copy,
so the paths and the date alone decide.

Each becomes a capture without bytes, which has the copy's size and hash, as a log without space has. Its own search then finds the file by that hash, so it needs no
other code to be read, resumed or ended. Two things had seemed necessary, and are not:

- **A record of the covered copies.** The generation that searches is that record: the new captures are durable before its header changes, and it never searches again afterwards.
  Their ids derive from the copy, so a search that a crash repeats adds nothing.
- **A rank among the log's versions.** The name is `engine.TIME.log`, as `haul log` makes it, which already has the log's rule and matches its requests.

| Option | Why not |
|---|---|
| Search before any log is opened, and keep the log's name and order | Delays every capture at each start by a walk of up to 100,000 entries |
| The log's name with an unknown order | Built first. A restart renamed the upload to `engine.log.ID.deleted` |
| Take all copies since the birth of each new log | A first installation would upload old archives, and each new log would cost a search |

Dates first bounded that range, and failed twice. An independent test showed that `renamecopy` and `delaycompress` date a copy after the next log, so no search took it.
A successor's copy is therefore identified by its first 256 KiB too. And two copies with one timestamp were visited in the order of their names, the later one before the
generation's own copy had identified the directory. That made a test fail in one run of six on a busy host. A successor that is not yet synced matches no copy, which can
only save a generation twice.

## Renames under a suspended agent

An independent test suspended the agent over two rotations by `create` or `renamecopy`. It still had the first file open, so no generation lacked its source and nothing
searched: the second file was missing in 5 of 5 runs, without a gap record.

The generation that was last at the log's name now counts the `IN_MOVED_FROM` events of that name, until a later one has opened its source. The second event is the rename of a
file that the agent never opened. Once its source has left the spool, that generation runs the search above, once. An overflow of the event queue counts as two events.
The watcher drains its queue, since a successor that opened between two reads would have got the second event.

- The own copy is the open source itself, or has its size and its first 256 KiB. A prefix is no proof here: a log with only its header is a prefix of the next one.
- The search waits until the successor is synced, for at most 2 s and not at a stop, so that a third rotation does not make its copy an unread one.
- That wait exposed a loss in the comparison with successors: a new log with only its CSV header matched the unread copy, which `renamecopy` or a late write had dated after it.
  A copy of a successor that has a source must now be a prefix of that source. A truncation during the search can then only save a generation twice.
- This generation continues after its search, and a restart may end it with another one. So it does need a record: `covered_copy_time_ns` in its header.

| Option, not built | Why not |
|---|---|
| Search whenever a source leaves the spool | A walk of up to 100,000 entries at every rotation |
| Search after a late poll | The test's suspension is about as long as one poll interval, and a loaded host would search at ordinary rotations |
| Compare the successor's birth time with the rename's change time | A late write or an unlink moves the change time, and a logger may create its next file at any time |

## A log without bytes at its name

An independent test lost a whole generation, without a gap record, in four ways: the log was saved and deleted before a stop; it was empty at a suspension; the agent was killed
between storing a move and searching; and the log had only its header. In the first three, no generation with bytes was at the name, and only such a generation searched.

The state now has a `CopyCoverage` for each followed name, up to 4,096: the time up to which its copies are accounted for, and whether the name has been without an unfinished,
non-empty log since. For such a name, `capture_searches.cc` takes each later copy that is no prefix of a generation in the table. It searches after a start, when bytes appear
at the name, and after a rename that no generation explains. One job serves all names with one listing, at most once a second, and delays no read.

For the fourth, a start compares a modified log of under 256 KiB with its copies. One that extends the capture, and is no prefix of the log, shows a truncation. The generation
then ends as after any other.

Only paths and dates identify these copies. Outside a configured `olddir` they must therefore start with the log's whole name: `trip_0043.csv` in a staging directory
beside the spool would otherwise be uploaded at every start.

A random test rotated nine logs with the modes of logrotate, between stops, kills and suspensions. Release 0.3.0 lost 1 to 10 of about 25 batches of lines of every log in each of three runs.
It corrected the first design twice:

- The coverage was stored when the saved log was deleted, and a kill within that second hid the next rotation. It is now stored when the log finishes.
- Two searches of one name took the same copy, as they already did in 0.3.0. They now run one at a time, and share the times and sizes of the taken copies.

| Option, not built | Why not |
|---|---|
| One time for all logs, at which the agent last ran | An intact log would take any new file with a rotated name, without the evidence of its own copy |
| Search only after a late poll | A suspension can be shorter than the poll interval |
| A flag in the capture's header | A deleted log has no capture |

## A log that the agent cannot see

An unfollowed log in the spool is visible, and was only missing among the competitors. Before a copy in another directory of the spool continues a log, the spool is now
searched for files of the log's base name, up to 100,000 entries.

The other case cannot be removed. Take two trucks with equal spools and captures, and a file `old/engine.log.1` beside the spool with equal bytes, owner and dates. On the first, a script has copied it
from the followed log. On the second, it has copied it from a log that the agent cannot list, and discarded the followed one. Linux records no origin of a copy, and a stopped
agent sees no event, so every system call answers alike on both. Any design therefore uploads the file on both trucks or on neither: it leaks on the second, or loses readable lines on the first.
The second needs a hidden log with the same base name, the same first bytes and a directory that fits no other log; the first needs only a private configuration. A hidden log
in `/etc/logrotate.d` is a competitor, so the two trucks then differ. A mark in the log would pass into its copies, but the agent must not write to a log.

## What remains

The gap record stays in every case, since the log may have had lines after its copy.

- A copy that the agent cannot find, read or decode: no reader can search every destination and format that a script may choose.
- Copies beyond 1,024 in one search, and the first rotations of a name that this agent has never followed (`SearchVisitsEveryCopy` and `CopyOfALogThatWasNeverFollowedIsSaved`, expected failures).
  Each copy becomes a generation with a descriptor and a search of its own, so a higher limit costs quadratic time; further searches would have to wait until earlier copies are saved.
  The copies of a new name look like the archives that a first installation must not upload.
- A kill within seconds of a rotation can save a copy a second time, under its dated name.
