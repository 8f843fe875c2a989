# Changes of holds and rules are ballots

## Problem

[The first design](deletion.md) ordered changes by a reserved revision that was not exclusive, and let a read complete a failed change. Four patches later, independent tests still lost files: a failed
release took effect after `hold list` had shown the hold, a viewer's read could trigger it, and two `retention set` commands tied.

## Decision

Each record is a Paxos register, like a removal intent: prepare, read, accept, read, and mark as chosen. Each write goes to a manifest and then to the replicas. A command first reserves in a
request of its own, so whatever it may still cause is visible from then on. A read that finds a record unsettled waits while the change advances, and after 5 s without a step it settles the accepted content by a higher ballot.
A change fails if anything was accepted after its reservation. The proposal records, the ties by content and the time in the tag are gone.

| Option | Result |
|---|---|
| Replicas grant each revision once | Ends the tie, but not a change that follows a read |
| A deadline in the server | Misses a delay in the network (`RESERVE_FIRST`) |
| The reservation in the index alone | A failed `hold add` in a full archive would leave a record that nobody can settle, and block the deletions that make room |
| No mark | A read can see an accept on one replica while a higher ballot misses it (`MARK_CHOSEN`) |
| A read settles at once | The console's poll and the retention scan would end every slow change |

The ballot is the old `revision` with the round in its upper half, so the format is unchanged. A failed change of 0.3.0 is an unsettled record, and the first read ends it.

`models/policy_write.m` holds in 2.1 million states and catches six broken variants.

## Costs

- A command writes four manifests instead of two.
- After an interrupted change, `hold list`, `retention show` and the affected deletions wait 5 s, and fail while the archive is down. In a full archive a deletion counts an unsettled hold as held. Unsettled rules, or a release
  that has lost its last manifest, then block retention or that truck until another deletion makes room.
- Of two simultaneous changes of one record, one exits with 75.
- The API refuses a release or new rules without `if_tag`. A tag from a plain read still works, but then only a later change ends an abandoned request.

## The simulation

The checker used to excuse every deletion by rules whose command had failed, and the load never passed a tag, repeated a hold, gave up or read. It now delays requests by up to 8 s, abandons a fifth of the commands, and
requires that whatever a command has confirmed or shown stays. With the mechanism of 0.3.0, 34 of 100 seeds fail:
26 list a hold after its release, 6 omit one that was confirmed or shown, 1 deletes under replaced rules, and in 1 a release keeps failing.

It also caught a fault of my first version, in 19 of 24 seeds: the range of a read of several keys began after the first one, so that hold was settled as absent.
