# A file can have two events after two replicas were down

**Found by** the design of [early commits](../early-commits.md). It was first listed as a limit; a review judged it removable.

**How it shows.** Two replicas complete a file and go down before the truck hears of it. The agent takes a new epoch and completes the file again on the
third replica and an unmerged new one. After the merge, the webhook receives an event for each completion. No byte is lost.

**Cause.** Neither committing replica knows the first completion, and each completed ordinal had its own event.

**Fix.** A random id is one file, so a second completion tells a consumer nothing unless it changes the order of the name, or follows a removal. `EventDelivery` marks it as notified
without a request once another completion of that version is notified, and no other version has completed between them. A version that completes between them later sends the omitted event
with its own. A derived id keeps an event for each completion, since `send` is owed one.

| Rejected | Why |
|---|---|
| The attempt names the ordinal that it replaces | Agents of 0.2.1 cannot, and the order still needs the rule above |
| A flag on completions that committed early | If the replicas return just after the agent has taken its epoch, the second completion is an ordinary one |
| A file whose Seal was sent waits for its replicas | Every file in flight would wait for the whole outage |
| Omit only the later completion | The earlier one may have reached a single disk, which returns after the later event |

**What remains.** `list` shows the higher ordinal, so it can exceed the event's `completion_sequence`; the order is the same. Two ids still need an agent that derives its ids, or
an earlier completion that arrives while the later one's request is in flight. The model has one delivery at a time for a version, so it does not show the latter.

**Tests.** `models/repeated_event.m` and `RepeatedEventTest`. The simulation's audit now asks for an event that ranks each completion correctly, instead of one with its ordinal.
