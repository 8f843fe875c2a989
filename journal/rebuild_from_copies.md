# Rebuilds from a copied, restored or abandoned archive

## A checkpoint names the manifests that it relies on

A pass moves holds, rules, intents and unsettled records to new manifests, and its horizon hides the earlier ones. A copy that took `s/` before the pass and
`t/` after it therefore had a hidden hold and no successor. `models/checkpoint.m` shows that with `COPIES_ARCHIVE`, and holds once the checkpoint lists those
manifests and a rebuild requires each one that neither a later horizon nor the disk's cursors cover.

Falling back to the hidden manifests by itself was rejected: a copy of `s/` is not atomic, and may lack both. The operator chooses that by deleting the
checkpoints. Copying holds into the checkpoint would have left the other moved records exposed. `archive verify` does not repeat the check: it has the index,
and rewrites a missing manifest, so its defect could not be repaired before the next checkpoint.

## Roots are found before the servers answer

`update_root` adopts a later root while the servers answer, after they may have granted its ordinals again. A full rebuild, any disk that may be a
backup, and any pass whose checkpoints do not cover every partition, now list the catalog and commit each truck's latest root first.
Deleting a checkpoint therefore loses nothing. This costs a full
rebuild up to one listing and one read per truck.

A catalog without any checkpoint may be that of an upgrade that was rolled back, since 0.2.1 starts only once the checkpoints are deleted. On a converted disk,
or beside time-keyed manifests, the servers refuse it and name the step. Comparing dates, as `has_reused_ordinal` does, was rejected as a further guess.

## The rollback

No code serves the old program. The manual's procedure restores `.haul/` with the disks, which works at any time, and sends the later versions again, since
they would otherwise be absent and `get` would return earlier ones.

## The cursor compares its root

A root's summary has a hash of its object. A cursor stores it, and whenever a truck's root differs, the server compares it with the archived root of that
number. If that is another one, or missing, the truck is listed from the start, which repeats its earlier completions. This also covers another cluster's
cursor. Resetting when no server knows the cursor's position was rejected, since every rebuild would then repeat all completions.

## Kept objects

Until a location is confirmed, a verification also requires the objects of `remove --keep-exported`. Afterwards their owner may delete them. One who has done
so needs `--accept-loss` once, after a move or an upgrade from 0.2.
