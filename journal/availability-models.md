# Models for uploads with two replicas down

The entry records the rules that `models/early_commit.m`, `epoch_range.m` and the first `voters.m` required. [early-commits.md](early-commits.md) and
[voters.md](voters.md) have what was built; `voters.m` now has the rules of the latter. Capitals name a model's constant; `./check.sh --trace MODEL NAME=false` prints the counterexample, with the bounds of its line in `checks.txt`.

## Problem

With a zone and one more of 12 servers down, 13 of 40 agents saved nothing. With one server down during a rolling restart, 11 of 24
starting agents waited for an epoch. The availability study compared four options, by reading:

| Option | Result |
|---|---|
| Hinted handoff outside the map | Two current replicas can miss a commit |
| Placement per upload | Needs a replicated directory with the same quorum |
| A faster handoff | Still needs two old replicas |
| A handoff that commits before it merges, and epochs reserved in advance | Chosen, and modelled here |

## Early commits

The set {0, 1, 2} becomes {0, 1, 3}, and 0 and 3 commit while 1 and 2 are silent. Today 3 commits only after two old replicas have refused
the old map, so no old pair remains. An early commit loses that fact, and **everything that trusts two current replicas must confirm
its map with a majority instead**. The design required that of queries alone. It has three counterexamples:

1. **An old disk hides a saved file.** 0 and 3 commit. 0 restarts on an old disk with the old map, catches up from the partitioned 1 and 2,
   and is current. 0 and 1 adopt the new map, stay current, and answer "absent" under a confirmed map.
   Rule: a restarted replica becomes current only under a map that a majority has confirmed since its start (`RECOVERY_CONFIRMS_MAP`).
2. **Replicas cannot tell that an attempt is new.** 1 stores an attempt, and 1 and 2 commit its tombstone. 0 and 3 have never seen it and
   report it complete; the merge then deletes it. Rule: an early commit is refused, with the map's version, unless the *truck* states
   that it began the attempt after that map's fence (`TRUCK_DECLARES_NEW`). Trucks of 0.2.1 cannot state it, so they wait or need another rule.
3. **A removal covers the new attempt.** It reaches 1 through a server with the old map, a removal succeeds on 1 and 2, and then 0 and 3
   report it complete. Rule: a removal confirms the map (`REMOVAL_CONFIRMS_MAP`), after its read and not before (`CONFIRM_AFTER_READ`).

With `COMMIT_EARLY=false`, the model holds without these confirmations. The other necessary rules:

| Rule | Without it |
|---|---|
| `EARLY_COMMIT_NEEDS_FENCE`, `QUERY_CONFIRMS_MAP` | 1 and 2 answer "absent". The truck's statement implies the fence, so that variant turns both off |
| `ONLY_NEW_ATTEMPTS` | As in 2 |
| `QUERY_NEEDS_MERGE` | 0 and 3 miss a commit of 1 and 2 |
| `RECOVERY_MERGES_GAINER` | 0 loses its disk and recovers without 3, which has the only copy |
| `MERGE_EVERY_SET` | 1 and 2 return, the map returns to {0, 1, 2}, and they miss the commit. **An automatic handoff cannot be cancelled by dropping its set** |

The rules hold with two restarts without data, with two new replicas, and with a second change and one restart.

From reading, not from the models:

- `get_fence_size(9)` is 6, and a zone and one more server leave 5 of 9. So nine servers get no fence in this fault, and neither would the
  nine voters; 12 servers need 7 and have 7. A fence of 5 needs a restarted server to recover before it counts, as in `voters.m`.
- The fence and the confirmations must count the same servers. `MapHolders` counts a lost server as a holder, so an automatic handoff must
  not declare a silent server lost.
- Each query, reservation and removal gains a round to a majority, and is unavailable without one. Operations can share a round that starts after their reads.

## Epochs reserved in advance

**A range alone cannot be safe against restored state.** The agent starts with epoch 2 of its range and saves a file. Its disk is restored, and
it takes 2 again (`CLAIM_EPOCH`). A mark on the replicas that answer does not help, because they may have missed the first use
(`CLAIM_ON_VOTERS`), and a copy of the whole disk leaves no evidence on the truck.

| Rule | Without it |
|---|---|
| A start claims its epoch on a majority of the voters, which accept only one above all claimed ones | An epoch is used twice |
| So does every other reservation of an epoch (`CLAIM_NEW_EPOCH`) | A restored range is unused but lower, so a later file is ordered first |
| `send` follows the name's highest attempt, never the reserved epoch (`SEND_IGNORES_RANGE`) | It outranks the running agent's later files |
| The state file loses the epoch before its use (`RECORD_BEFORE_USE`) | After a crash the claim is refused, and the agent waits |

**Recommendation: let the voters grant epochs, and build no range** (`VOTERS_GRANT_EPOCHS=true RANGE_SIZE=0` holds). Each start needs their
majority anyway. This needs no state on the truck and no new message to it, and has no limit on starts. Its cost is one number per
truck on the voters. Not modelled: a truck's first number there must exceed the epochs that its replicas granted, so the migration and
a rebuild from the archive must copy those first. Without voters, a range is safe only for state that is never restored, and an agent
must then discard a range below its epoch (`DISCARD_OLD_RANGE`).

## Changes of the voters

"Merge from a majority of the old voters" is sufficient only with these rules:

| Rule | Without it |
|---|---|
| `NEW_VOTER_MERGES`, `MERGE_FROM_MAJORITY` | A new majority misses a write |
| `RETAINED_VOTER_MERGES` | The migration from five members to three voters loses a write of {2, 3, 4} |
| `SOURCE_REFUSES_OLD_SET` | The old voters commit after the merge |
| `SOURCE_HAS_MERGED` | A second change reads voters that have not finished the first |
| `RESTARTED_VOTER_RECOVERS`, from 5 of the other 8 | A voter forgets a write, or that it refused the old set |
| `RECOVER_FROM_OWN_SET` | A restarted new voter repeats its merge from the old set, and forgets what it acknowledged since |
| `MERGE_SUPERSEDED_SET` | Voters learn of a second change before they finish the first, and neither ever finishes |

With a zone and one more voter down, exactly five remain. If one of them restarts, it finds four others and cannot recover, so the
voters have no majority until another returns, unless it can prove that its disk is intact.

## Limits of the models, and mistakes

Commits, reads and merges are atomic here, which assumes the pairing of incarnations in `handoff.m`; the composition is not checked.
`early_commit.m` has one version and no bytes, and assumes that its fence is final. Offsets, adoption, zones, exports and the
end of a handoff are not modelled. `voters.m` has sets of three and five, not nine, and no restart of a majority.

- "The agent can start" was first a liveness property that excused restored state. A restore is always reachable, so it could not
  fail; two broken variants showed that. It is now an invariant.
- The first `RECOVERY_CONFIRMS_MAP=false` also let the new replica trust an old map, which fails without early commits too
  (`GAINER_RECOVERS` in `handoff.m`). The variant now affects only old replicas.
