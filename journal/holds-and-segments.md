# Holds and catalog segments: the models

This entry preceded the code. Names in capitals are the models' constants; `models/check.sh --trace MODEL NAME=false` prints each counterexample.

[catalog-segments.md](catalog-segments.md) describes the segments that were built.

**Problem.** Recovery scans every file ever saved: with a million files, a study of 0.2.1 measured 300 s for a refill and 501 s for a rebuild. Its design
moves old records into immutable segments per truck, named by numbered roots, as the [checkpoint of the manifest streams](manifest-streams.md). Retention
expires segments, and holds stop any deletion. Nothing of that had been model-checked. The rules for dropping records hold; the draft's rules for holds and expiry do not.

| Model | States | Broken variants |
|---|---|---|
| `hold.m` | 43,329 | 8 |
| `hold_restore.m` | 1,630 | 7 |
| `segment.m` | 77,249; 94,681 with an old disk; 1,243,587 with `ROOT_COUNT=2`, which takes 90 s and is not in `checks.txt` | 9 |
| `root.m` | 199,925 | 9 |
| `expiry.m` | 240 | 10 |

## Counterexamples to the draft

| Draft | Trace | Rule |
|---|---|---|
| An intent only where the archive may refuse (`USE_INTENT`) | A removal reads no hold, `hold add` succeeds on two replicas, and the tombstone reaches the third, from where it spreads | **Every** deletion commits an intent first |
| An executor acts on its own read, and another may cancel while the object exists, as in [removal.md](removal.md) (`COMMIT_DECISION`) | Executor 1 reads no hold and pauses. Executor 2 reads the hold and cancels, `hold add` succeeds, and executor 1 deletes | DELETE or CANCEL is one agreed decision, which precedes the first DELETE |
| A hold reaches the archive before its command succeeds (`HOLD_PUT_FIRST`) | The hold is committed, a restore loses it, and the check finds nothing. Then the PUT arrives, the command succeeds, and a deletion reads no hold | PUT, **then** commit and read. The same for intents (`INTENT_PUT_FIRST`) |
| After a restore, only deletions wait for the check (`HOLD_NEEDS_CHECK`) | The restore has lost the intent of a finished or running deletion, so `hold add` reports the version as held | `hold add` needs checked replicas too |
| Expiry marks the segment, then deletes (`READ_AFTER_MARK`) | A re-send looks up the name before the mark and relies on the object | Mark, read later attempts, then decide. A segment with such an attempt is rewritten |
| A lookup of the name keeps a late DELETE from the new object (`SUFFIX_AFTER_FORGETTING`) | The segment is deleted, so a re-send finds no name and takes the plain key. A repeated DELETE arrives | See the second choice below |
| A disk from before the horizon offers its unexported records (`CHECK_OFFERS`) | It was copied before the export. The version is exported, erased and forgotten; the disk returns and offers it | The root identifies expired attempts without their names, and each offer is compared with it |

## The other necessary rules

Holds are [built](deletion.md), with Paxos through the manifests in place of the conditional PUT. `decision.m` has replaced `hold_restore.m`.

**Holds.**
- A hold and an intent each go to two current replicas of the truck, whose replies show the other side. Incarnations are paired as for epochs.
- `hold add` that sees an intent proposes CANCEL or awaits the decision, and reports the version only on DELETE. An intent alone proves no deletion (`AWAIT_DECISION`).
- With an archive, the decision is a conditional PUT. A decision in the index is lost by a restore that its executor survives (`DECIDE_IN_ARCHIVE`).
- Without one, it is single-decree Paxos on the replicas, whose first phase is the intent.

**Segments.**
- A replica drops a record only if the segments include its whole state, compared again in the write that drops it. The root is durable no later than that write.
- A reply reads the root after the record; atomicity is not needed. A query takes the higher root, and merges the segments **even if the index has the record**:
  one replica may have dropped a tombstone while the other has only the version. An unreadable segment makes the answer "unavailable".
- A catch-up copies the root too, and reads it after the records.

**Roots.**
- Write the segment, then create the root conditionally. The loser starts again from the winner's root.
- **Never delete a root's key** (`KEEP_ROOT_KEYS`). A slow writer creates that number again, and replicas drop records that the highest root lacks. So a root must contain no names.
- A segment's key has the number of the root that it was written for. An unreferenced one is deleted only once that root exists; no timeout is involved.
- A manifest is deleted once a root covers it, and after its horizon is written. A reader lists horizons and roots after the manifests, and starts again if a segment is gone.

**Expiry.**
- A re-send commits its attempt before it reads the root and the segments. The expiry looks for it in the index and in later segments.
- The set of expired attempts also refuses a late write, which is `LATE_MESSAGE` of `erasure.m`, and lets the scrub delete the object of a late PUT.
  Its highest ordinal does not suffice: that discards an unexported file with a lower one (`HORIZON_IS_ORDINAL`). These checks are nearly their own premises; they record the argument.

## Choices that remain

1. **Deletions while the archive is down.** They cannot be decided, where today a version without an object takes its tombstone at once. Ballots during
   the outage would not survive a restore. Each batch also costs two PUTs, and each removal without an archive one more commit.
2. **Keys after a name is forgotten.** Three options hold. A suffix on every later key needs no assumption, but changes the documented keys of each truck with retention.
   A DELETE by version id (`DELETE_NAMES_OWNER`) needs a versioned bucket; an ETag does not do, since the content is the same. Or assume that no DELETE
   outlives its segment (`LATE_DELETE=false`), and keep expired segments for days; that is a new limit for a paused process.
3. **The form of the expired set.** It only grows. An agent's ordinals should compress to ranges, but `send` counts steps per name, so an ordinal alone may not identify an attempt.
   A hash of the name would let anyone confirm a guessed name. Its size is not measured.

## Not modelled

- The composition. Each model assumes the others, and has one truck and one or two versions. A marking root should serve as the intent, and the next root as the decision.
- `hold release`, a case that is added again, changes of retention rules, which versions a hold matches, and a hold on several trucks that fails halfway.
- Object Lock beside holds: a refusal after the decision DELETE makes the report of `hold add` too pessimistic. Adding an archive, or `archive move`, during a decision.
- Handoffs, beyond their likeness to a catch-up. `hold.m` catches up atomically, and has no liveness property. `segment.m` runs queries and the old disk separately, and commits atomically.
- Ordinals granted from a root, proven ages in segments, name filters, the summary of horizons, and an archive that loses or rolls back objects.
