# When the agent may upload and delete a file

Superseded by [agent-records.md](agent-records.md).

The agent deletes the only copy that the truck has, so the question is how it knows that a file is
finished, and that the file it deletes is the one that was saved.

## Is the file finished?

| Option | Fails when |
|---|---|
| Writers rename finished files into the spool | One program does not; the agent then deletes a log that is still open, and the rest of it goes to an unlinked inode. |
| Unmodified for a settle time | A logger holds its file open and is quiet for longer. The same loss follows. |
| inotify's IN_CLOSE_WRITE | The writer opened the file before the agent started, or the event queue overflows. |
| Search /proc/*/fd | Needs root or ptrace rights, and costs time in proportion to all open descriptors. |
| A read lease (F_SETLEASE), which the kernel refuses while any writer exists | The agent is not the owner and lacks CAP_LEASE; or the writer closes and reopens. |

The agent uses the lease and the settle time together: each covers the other's gap, except for a writer
that stays closed for longer than the settle time. Its parts are then saved as separate versions, and
nothing is lost. Where the lease is not permitted, I considered a longer settle time, but that only
makes the loss rarer. The agent uploads such a file and keeps it, with an error that names the remedy.

Breaking a lease raises SIGIO, which kills by default. F_SETSIG to SIGURG, which is ignored by default,
avoids a process-wide handler.

The settle time is 2 s, which alone would use up the 2 s in which an incident must overtake the backlog.
Rules with a priority therefore default to 250 ms. A clip that arrives behind two full modems (RTT 55
and 70 ms) was saved 0.57 s later, handshake included.

## Is it still the same file?

`stat` and then `unlink` leaves a window in which a rename replaces the file, and the new file is
deleted. Holding the lease across the unlink does not close it either: a writer that has resolved the
name blocks on the lease and then writes to the deleted inode.

The agent renames first, into `.haul-removing` beside the file, so that no new open or rename can reach
it; checks the version and the lease there; and then unlinks or renames it back. A subdirectory keeps the
name, which a prefix could not for names of 255 bytes, and it is on the same mount. A scan returns
whatever a power loss left there. On a full disk the directory cannot be created, and only a deletion
would help, so that case checks and unlinks in place.

`RemovalNeverDeletesAConcurrentReplacement` races a rename against the removal.

## What is stored?

Superseded by [agent-records.md](agent-records.md).

A database of queued files was the obvious design. It can be corrupt, can disagree with the spool, and
costs a sync per file. The spool is the queue instead: after a power loss the agent offers everything
again, and the server completes a known identity at once. The cost is hashing the files that were in
progress. Only the link counts, the pause flag and a time bound are stored.

Counts are written when the unsaved part exceeds 0.5% of the month's total, so writes become rarer as the
month goes on, and the loss at a power failure stays under the 1% that a quota needs.

## Clocks

The first idea, storing the highest system time seen as a lower bound, breaks on one forward jump: the
bound stays in the future, and every certificate looks expired for good. The bound now comes only from an
authenticated server, and from the lesser of the two clocks when both are plausible. The server's time
also lets a truck without a real-time clock start a new billing month.

## Rules of deletion and failures

Apart from expendable files, the agent deletes a file only if all of its bytes are saved. Its inode, size and times prove that if they had lasted for one
timestamp granularity before the first read; otherwise it is read again. Under a read lease, which detects writers, the agent
renames it into its directory `.haul-removing.7c41e9b2`, checks it and deletes it. Scans move every file from there to the parent, as after a power loss.
Symbolic links are never followed.

| Event | Result |
|---|---|
| No link works | It logs an error after 61 s, and keeps connecting |
| A file or mount fails | It retries with a backoff; other files continue |
| A card at or below `spool_dir` is absent or swapped | Its uploads and running requests resume if it returns within 24 hours of run time. New requests wait 10 minutes for an empty mount point |
| `state_dir` is mounted late | It starts again with that state. Later starts wait up to a minute for the mount |
| The state is unwritable | Files are hashed before they are sent |
| The state is lost | Unfinished uploads and link counts restart, unsaved files lose their labels, and orders are fetched again. Uploads wait for them, unless only the control connection fails for 2 minutes (40 s with `--once`); `min_free_space` waits up to 10 s |
| The clock is wrong | It bills by a server's time, and ages implausibly dated files from their discovery. A step of the clock ages no file that was written since the boot |
