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
| After a skipped epoch, save rotated logs under their rotated names | A lost reply skips an epoch too, so ordinary trucks would lose names |
| After a skipped epoch, reserve the name's next ordinal and compare its epoch | Built first (fc3b5ee). Its model held and 20,000 agent seeds passed, but cluster seed 6007556 did not |
| Always reserve it, and compare the whole ordinal with the highest that the record knows | Chosen. It costs a round trip at a start with an unsaved rotated log |

Wrong guess behind the first: that a record is erased only when its file is gone. An agent that misses the notification of a
rename takes the log for deleted, completes its successor, and a backup of that same run then has the record. The model had made
the same assumption. Three rules now make any such completion visible, and `rotation.m` fails without each:

- A record that stops delaying later ones renews their ordinals, so they complete under ordinals that no backup with that record
  knows. The agent's own deletions are exempt: with k rotated logs, renewing at each would open k squared attempts.
- A followed log is sealed only after a server has opened that attempt, so a delayed Seal cannot hide it.
- An ordinal is synced before it is sent. Otherwise a crash would make the agent's own attempt look unknown.

The second rule first waited for the commit of all bytes, which stalled 8 of 2,000 seeds. A server that already has the Seal
reports no offset until the source gives its own. Files that had grown had the same deadlock before, unseen.

A saved file that cannot be removed, or that lies in quarantine, delays no later Seal. It could formerly take a new ordinal
after that later file had gone. It is now *superseded*, like a record that fails the check: if it loses its ordinal, it starts
again under its present path.

## Frequency

`haul stress agent` keeps one agent, adds its faults up to several times a second, and rotates its log four times as often. It
found the deadlock above in 1 seed of 250. The checker's exemptions for duplicates and forks now cover only the files that
existed at the fault. Each cause has a scripted test in `version_schedule_test.cc`; each fails with its fix reverted.

Wrong guess: that frequent faults would make the wrong answers frequent. With a fix planted out, 400 such seeds still passed,
because each needs two or three particular faults within seconds. Two combined faults changed that: a backup that is restored
after seconds of denied removals, and a replaced file whose removal a power loss interrupts.

| Planted fault | Failing seeds of 300 |
|---|---|
| `restored_record_is_trusted` | 5 |
| `upload_before_directory_sync` | 2 |
| No renewal when an instance is superseded | 0; only its scripted test fails |

About 1 seed in 2,000 then reported a second completion of `NAME.1`. In the two that I traced, an operator had removed the first
version, so the file rightly started again. The checker had looked for that removal under the second name, and now uses the first.

Denied removals then found two more faults in about 16,000 seeds, both for a file that a crash had left in a quarantine which could not be
emptied. Its record was retired, which gave a duplicate. And after a later file of its name was saved and deleted, it returned as the latest
version. That later file now waits, with an error. Always restoring under a suffix would not wait, but would misname the common case.

At 3770e58, 20,000 fresh agent seeds (from 13,050,000) had no lost data, wrong answer or duplicate. One stalled after the
simulation had destroyed three of five servers.
