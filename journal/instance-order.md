# The order of a name's files after power loss and old state

## Problem

Eight of 48,000 cluster seeds failed in the agent at 126be84. A temporary trace of every record change draws no random
number, so it left the seeds intact. They had four causes.

| Seeds | Cause |
|---|---|
| 4007138 | A log was rotated and its successor saved. A power loss then undid the unsynced rename, so the old log had the name again. Wrong guess: I first blamed the lost state in that run, which only made the window wider |
| 4031358, 4043621 | A run without the record of a rotated log completed a later log. A restored state then had that record, and gave it a new, higher ordinal |
| 4035133 | A new file retired the record of its saved predecessor, which was still in quarantine and came back as `NAME.1` |
| 4007268, 4018820, 4036768, 4045355 | A Seal was synced while an earlier record still blocked it. Erasing that record did not wake the client. No server was involved |

The simulated spool had hidden part of the first cause: it made every replacement and deletion by another program durable at once.

## Unsynced directories

The agent syncs a directory when it first observes a file there, and sends nothing of the file before that has ended. A sync
just before the Seal would cost every small file a journal commit of latency; at the observation, the settle time covers it.
The sync shares the batches of the removals, so it also empties the quarantine first.

## Restored records

A file that still has its name is the latest, whatever the state says. For any other, the state alone cannot tell.

| Option | Result |
|---|---|
| Delay a log's Seal while a file with a rotated name exists | That file may wait for Wi-Fi or be unreadable, and any rename is a rotation |
| Keep a rotated log's old ordinal | It needs a new one with each new id, as in 4043621, and has none if the truck was offline |
| A marker of the last run in the spool | Fails on a full or read-only spool, and leaves a file there |
| After a skipped epoch, save rotated logs under their rotated names | A lost reply skips an epoch too, so ordinary trucks would lose names (`rotation.m`, `ASK_SERVERS=false`) |
| After a skipped epoch, reserve the name's next ordinal and compare its epoch | Chosen. It costs a round trip only in that rare case |

The epoch and each confirmation are now synced before an ordinal depends on them. Otherwise a crash would make the agent's own
attempt look like a stranger's. A followed log is sealed only after a commit, so that a delayed Seal belongs to an attempt which
the reservation sees. That does not cover an empty log, or a file that is not followed: their Seal travels with the Open. It
would have to be delayed across a loss and a restoration of the state; no seed has done that.

Waiting for the commit stalled 8 of the first 2,000 seeds. A server that already has the Seal reports no offset until the source
gives its own. Files that had grown had the same deadlock before, unseen.

A saved file that cannot be removed, or that lies in quarantine, delays no later Seal. It could formerly take a new ordinal
after that later file had gone. It is now *superseded*, like a record that fails the check: if it loses its ordinal, it starts
again under its present path.

## Frequency

`haul stress agent` keeps one agent, adds its faults up to several times a second, and rotates its log four times as often. It
found the deadlock above in 1 seed of 250. The checker's exemptions for duplicates and forks now cover only the files that
existed at the fault. Each cause has a scripted test in `version_schedule_test.cc`; with the five fixes reverted, those five fail.
