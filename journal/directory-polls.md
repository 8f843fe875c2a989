# Poll the directories that have no notifications

## Problem

`haul stress cluster --seed 37500112` at 38bbb102 and `haul stress agent --seed 62000328` at 4835eeea each lost a whole generation of a log. Both seeds drop
notifications (a fifth and a half). In the second, the log appeared at 27.98 s and `copytruncate` destroyed it at 29.65 s; the agent first heard of the name at 31.2 s.
Polls covered only the logs that the agent knew, so nothing else found a new one before the next scan, up to 60 s later.

On a truck, an overflow of the inotify queue starts a scan. The loss therefore needs a directory for which the kernel has refused a watch, or a file system
with writers that this kernel does not see: NFS, SMB, 9p, Ceph and FUSE. The second kind did not even get a warning.

## Options

| Option | Why not |
|---|---|
| Poll the names of known logs | It misses the first log of a name |
| Scan the spool every 200 ms | A `stat` of every file, and each scan ends in work that is proportional to the backlog |
| List a directory only when its modification time changes | The time is cached on NFS, and counts in 2 s on FAT, so it needs a second rule for recent times |
| Poll every directory, watched or not | Idle wake-ups on every truck, for a case that the agent can detect |
| **List each directory without a complete watch, and report the differences** | |

`DirectoryPoller` reports new names, and any change of a followed log's `stat`, through the same call as inotify. It keeps 8 bytes for each other name,
so it does not report their deletion or replacement; scans do. The pause between polls is 200 ms, plus 0.5 ms for each directory and 10 µs for each entry. Those
two are estimates, chosen to keep the polls to a few percent of a core, and give the limit in `docs/guarantees.md`. An NFS client's attribute cache still delays
what any reader can see.

The simulated spool that drops notifications now says that it has no watches, as such a file system would. A spool that claims a watch and drops events
silently has no counterpart in Linux.

**Test.** `UnwatchedSpoolTest.NewLogIsCapturedBeforeItsDeletion`.
