# 256 undelivered events block a further completion (open)

**Found by.** Code review (RS28).

**How it showed.** While the webhook fails, the 257th `send` of one unchanged file exits 75.

**Cause.** A version's state keeps each undelivered completion, and has a limit.

**Why it stays open.** X7 promises an event for every completion, and each has its own ordinal and time, so a server must store
every undelivered one or refuse the next. The refusal is temporary, the content is already saved, and other files continue. Five designs
were examined, and the second was built.

| Design | Obstacle |
|---|---|
| Drop or combine events | Breaks X7 |
| Keep all undelivered completions in the state | `merge_states` of 0.2.0 keeps the highest 256, so during an upgrade a replica would acknowledge a commit and drop an event. A state must also fit a manifest and a page of 2 MiB, so the limit only moves, and each `send` rewrites all of it |
| Move old completions to a second record | 0.2.0 takes that record for a version: it lists it, or posts its events under other ids |
| Answer "saved" without a new completion | Breaks U7: a failed `remove` may have left its tombstone on the third replica alone. It covers every earlier completion, so it later removes the file that `send` reported as saved |
| `send` continues under a random upload id | Each further `send` transfers, stores and exports the whole file again, and cannot resume. A broken webhook would then cost cellular data |

**Failed attempt.** A prototype kept all undelivered completions and refused none. Three servers received up to 300 `send`s, and then the webhook recovered.

| Servers | Saved | Events within 70 s | `get` |
|---|---|---|---|
| Three prototypes | 300 | 300 | Not measured |
| Two prototypes and one of 0.2.0 (two runs) | 300 | 0 | Exits 75 on the old server: no two replicas agree (one run) |
| Two unchanged and one of 0.2.0 | 256 | 256 | Succeeds on all |

It was removed. A higher limit must wait until no server runs, or can return to, 0.2.0.

**Test.** `test_failing_webhook_stops_no_upload`.
