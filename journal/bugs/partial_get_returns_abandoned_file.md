# `get --partial` returned an abandoned file

**Found by** the developers' [earlier note](abandoned_file_becomes_latest.md), and shown by an independent test. A paused server delivers a killed agent's bytes after `send` has saved that name. Their ordinal is higher, so
`get --partial` and `get --follow` select them. A plain `get` is right.

**Cause.** The replicas receive the same messages as for a live agent that opens a log after the `send` and then stays idle, whose prefix is the newest. So no rule on the stored state can decide.

| Option | Result |
|---|---|
| Prefer the complete version | Hides every later open log of that name |
| Compare the servers' dates | The bytes are stored after the pause, so their date is the later one |
| Drop packets that have waited during a pause | Misses a server that was cut off with the bytes on its disk |
| Store the attempt before accepting its bytes | A round trip and a sync before the first byte of each log |
| The agent confirms its attempt after the first commit | Sound. It needs a flag in the Open, a message, a field in the state and a sync for each unfinished upload, and does not cover released agents. Not built |

**Fix.** The servers no longer guess. If an agent's unsealed version outranks one of `send`, a query without an upload id fails and names both ids. It answers if the file's declared modification time is later
than that version's save, which holds for a log that is opened afterwards. Within the second of that save, the two files' own dates decide; without that rule, an existing test's log was refused.

The first fix exited with 2, as for a wrong argument, and trusted any later date. The answer is now "unavailable" (75), since the Seal ends it, and `--follow` waits for that. A date over a minute
after the prefix's own save is no evidence.

**Cost.** An old file that an agent uploads after a `send` of its name needs `--upload-id` until it is complete. So does any file of a truck whose clock is over a minute ahead.

**Open.** A clock that is ahead by less than that minute plus the bytes' delay can date the file after the `send`. Without the minute, a correct clock could have produced the same
messages; only the agent's confirmation, above, would help.

**Tests.** `UnorderedPrefixTest`, whose last case is an expected failure, and the reproduction of this name.
