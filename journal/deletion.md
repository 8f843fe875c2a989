# One agreed deletion, and holds

## The problem

A hold must stop `remove`, `erase` and retention on every server, also during a deletion, after a takeover and across a restore of all disks.
[The models](holds-and-segments.md) had refuted the draft: every deletion needs an intent, and DELETE or CANCEL must be one agreed decision.
They left two mechanisms for that, a conditional PUT with an archive and Paxos without one. Four wrong answers were open on the same path.

## The decision

| Option | Result |
|---|---|
| A conditional PUT per decision, and Paxos without an archive | Two protocols. A PUT per version costs $15 for each million, and a PUT per batch needs an index from versions to batches |
| Paxos in the index alone | `ARCHIVE_ACCEPT` and `ARCHIVE_PREPARE` in `decision.m`: an executor survives the restore that loses its decision |
| Skip the first phase for the first ballot | On paper: a takeover must adopt a DELETE whose executor would have read the hold, after `hold add` has succeeded |
| One Paxos instance per removal | A higher instance hides a lower one whose executor is paused after DELETE |
| **Ballots that only rise, on the version's record, with each write in a manifest first** | Chosen |

"PUT, commit, then read from replicas that have read the archive" is a register that survives restores, so Paxos on it does too. The same
code runs without an archive, and manifests already batch. The acceptor is a maximum: a proposer writes, reads, and gives up if it finds a higher
ballot, so replicas needed no new message. A preempted proposer waits for the result, and takeovers double their delay.
`decision.m` holds in 9,162 states, also with three executors or two restores, and catches nine broken variants.

The cost is two more commits and manifest entries per version. A batch shares its reads: one page of the list per phase, and one read of the holds.

A wrong guess: `hold add` could accept a CANCEL that it reads on a quorum. A higher ballot may meanwhile adopt a DELETE that only the third replica has,
so the executor records `cancelled_ballot` once the CANCEL is chosen, and the command waits for that or for the tombstone.

## Where holds live

| Option | Result |
|---|---|
| Fleet documents | They are not in the archive, and the simulation's cluster does not run them |
| Objects of their own | A second check after each restore, and a second replication without an archive |
| Records of each truck | Local to its replicas, but `hold list` would scan the fleet |
| **Records of one reserved truck name** | Catch-up, handoffs, manifests, rebuilds, the scrub and `archive verify` carry them unchanged. Every deletion needs that partition, and fails safely without it |

A write reserves its revision first. Otherwise the manifest of a failed `retention set`, which no replica has, could tie with the next successful one and win at a rebuild.

An independent trial lost the archive's reply to a `hold release`. The command failed and `hold list` still showed the hold, but a rebuild then applied the release, and retention
deleted the file. Reading the code showed a second fault: with an archive, the reservation never reached the replicas, so that tie was possible after all.
`policy_write.m` has both. A write now commits its reservation, and then a proposal with its content, before its manifest. An operator's read completes any proposal that is ahead.

| Option | Result |
|---|---|
| The read writes the old content under a higher revision | It could outrank a change that is running and then succeeds, unless revisions became ballots |
| The replicas before the archive | A rebuild would take back what a read has shown |
| The read only reports the doubt | It would stay until an operator acts |

A proposal that reached one replica, which then went down, appears later, as any failed quorum write can; the model's atomic index hides that.
A review found that a release overlooked a failed `hold add` of its case, which the next list then completed, so a release completes additions first.

A second independent test stalled the archive's reply for longer than the client waits. The release then went on after the operator had added the holds again:
each batch of 512 read its records anew, and outranked the additions. All batches now reserve above the one listing, so they tie with a later addition at most, which
wins by its content. The same tie could let an abandoned `retention set` beat a later one, so the rules' content starts with their time. That the abandoned change takes
effect after a `hold list` stays possible: a fence would make every read a write to the archive. Only a later successful change settles the result, as the manual says.

A third test paused the server before that listing, interrupted the command and added the hold again. The server then read the later state, and released it.
That was the mechanism's third find, and each came from a server that chose the revision by itself. **The command now reads first, and its change names what it read**
(`if_tag`), so no delay at the server can move it past a later change.

| Option | Result |
|---|---|
| A deadline between the request and the read | A script can interrupt and repeat within any deadline |
| Check that the client is still connected | A partition hides the close |
| Compare the dates of the request and the hold | A wrong clock could block a release for good |
| The sum of the revisions as the tag | Three holds of revision 1 equal one that was released and added again |

My first tag named the applied revision, and a fourth test beat it: a delayed change passed the check while a later one had only reserved its revision, and took the next.
The tag now names the reserved revision, so the change gets exactly the one after its caller's read, and can at most tie. An addition wins a tie. For rules, the tag also has the time
of the read, and the later one wins. **Open in 0.3.0:** two reads within one second tie by content, if the first change also arrives during the second's first write to the archive.
A revision that the command reserves in a request of its own would need no clock; it needs a route and a reservation for each hold, and was not built.

The conditions were optional in the API, and an abandoned `hold add` could follow a later release. [Ballots](policy-ballots.md) have replaced this mechanism.

The system test found that servers stored an estimate for an unknown start, 15 minutes before the end, so a hold with `--until` missed a longer
recording. The record now says that its start is estimated.

## The range that a hold matches only grows

A hold first matched the modification time of the latest save. An independent test sent a held file again with a time one hour earlier, as a FAT card shows it in
another time zone, and `remove` then succeeded. So a truck's key could end a hold. The truck and the name are in the key, and the start was already a minimum, but two more
changes had the same effect: a later attempt supplied an end, or a start, that had been unknown, as in each record of 0.1 and the start in each of 0.2.1.

| Option | Result |
|---|---|
| Keep the first modification time | `get` and `list` must show the latest save's |
| Store the highest end in every record | More bytes in every record, and merging would change each older record |
| **Store it only when the other fields do not imply it** | Chosen. `get_highest_end_ns()` is a maximum, so the merge stays associative, and segments, manifests and rebuilds need no change |

The list has it as `highest_modification_time`, since `erase` and `retention` preview holds in the client. `list --since` still filters by the latest save.
The range outlives a tombstone, so a file that is removed and sent again can be held for its earlier time. An unfinished version still leaves a hold
when it completes, if every time that it ever declared precedes the range.

## The four wrong answers

| Before | Now |
|---|---|
| Under a default retention, an export arrived after a successful `remove` and stayed | A completion is committed before its export reads the record, so the executor sees it. Without an object it asks what a new object's lock would be, and refuses if that is locked. Without the permission it deletes a probe object instead: waiting for the export kept a version with a damaged only copy for ever (retention seed 61). A prefix has a marker object, which the same retention locks; its export now reads the record after writing that |
| A DELETE of a crashed server took effect after a cancellation, and the version stayed listed as lost | A later attempt can no longer cancel a decided DELETE. After a refusal for a lock, the verdict records whether a reply was lost. Only then does the loss of the object resume the removal, and the replicas poll for it for five minutes. The simulated archive had suppressed this case, and no longer does |
| [An object stayed beside an abandoned attempt](bugs/audit_reports_object_of_failed_removal.md) | The purge deletes it |
| [The verification counted a locked surplus object](bugs/locked_removal_fails_verification.md) | A warning |

Resuming on every loss after a refusal was the first idea. It would delete an altered object that an operator could still restore from its noncurrent version.

## What it costs, and what remains

- While the archive is down, an exported version stays listed until the replicas can decide; 0.2.1 hid it at once. `ObjectOfARemovedAttemptIsNoCopy` used that to
  get a tombstone without a purge, and now fails the purge directly. `TombstoneCoversOnlyTheAttemptsThatItSaw` now drops only the tombstone's messages.
- A version without a manifest is decided in the index alone, so that an outage does not keep the disks full, and so is any version while the archive is full. So [only a replica executes a deletion](bugs/delayed_tombstone_ignores_hold_after_restore.md).
- A DELETE whose reply was lost can outlast a lock and then a new hold, so [the hold returns the bytes to the replicas](bugs/delayed_delete_outlasts_hold.md).
- `hold add` lists the truck's matching versions within one request.
