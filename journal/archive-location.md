# The archive's location is a replicated register

**Problem.** In 0.2.1 each server decided by itself whether a changed `[export]` target was the archive. It compared samples: its newest
recorded manifest, the former target's 16 newest, or the last one that it had written. Whether a missing object was lost depended on the
manifest's date, the server's start time and a 7-day window. Each of about ten fixes moved the error elsewhere, and three bugs stayed open:
an [outdated copy was accepted](bugs/move_without_written_manifest_accepts_outdated_copy.md), a [peer's objects were taken for lost](bugs/restart_during_move_reports_loss.md),
and a [complete copy was refused](bugs/lost_written_manifest_blocks_complete_move.md).

**Decision.** Every frame carries a register (generation, location hash, confirmed, round) and the sender's configured location. A server
whose location differs changes nothing in its target, and reports no loss. A record reaches a server only in a frame, so whoever knows an
export also knows the register under which it was written. An operation therefore compares the location *after* its quorum read.
`haul archive move` raises the generation. In a round of verification, every member passes over all its records under one map version.

| Option | Outcome |
|---|---|
| More samples | Each missing sample refuses a correct copy, and each omitted one accepts a wrong one. `PASS_CHECKS_OBJECTS=false` |
| Verify before the claim | Exports stop for the whole pass, and a second copy has no end to wait for |
| A majority of the passes; passes across a handoff | Both lose a file: `EVERY_MEMBER_PASSES`, `PASS_NEEDS_ONE_MAP` |
| Only the first replica checks | A third of the reads, but that replica may have missed the record. In S3 the first check commits the new ETag, so later ones need only a HEAD; a directory is read three times |
| `verify` joins a running round | Its checks may precede the command, so exit code 0 could be stale. Each `verify` starts a round, and `--resume` waits for the latest |

## Changes to the study's rule

- **Equal generations with different locations** were merged by the higher hash. That could confirm an arbitrary one of the two, after an
  upgrade during a move. They now yield the next generation without a location, and a majority's configuration applies, unconfirmed.
- **A new cluster starts confirmed**, in generation 0. Otherwise one member that is down would keep every loss at exit code 75. Earlier disks
  start in generation 1, which outranks it.
- **`--accept-loss` only sets `confirmed`** and starts a round, whose checks then record each loss. A flag of the round was not needed.
- **Objects that are recorded as lost fail later verifications**, until they are removed or sent again. Exit code 0 then has one meaning.
- **An object that an unconfirmed location lacks is written again** if a replica has its bytes. It uses the record of a loss, without the
  alert, since that path already handles a concurrent removal.
- **A missing object with a later committed revision is checked again.** At first this also required another tag, but S3 gives equal bytes an
  equal ETag, so a peer's rewrite between the HEAD and the quorum read was reported as a defect.
- **A missing object is no defect while a peer has its bytes.** The pass knew only its own disk, so a replica that had evicted named the object
  that another was writing again. It now asks the peers, before its quorum read: in the other order the peer may finish and evict in between.
- **A version that was sent again has its earlier deletions repeated.** Only a removed version was purged, so an outdated copy kept the removed object.
- **A purge compares its location after the tombstone's commit.** Before it, a stale server deletes from the former archive and succeeds: `CHECK_AFTER_QUORUM=false`.

## Model

`models/move.m` holds with a restored disk (101,970 states) and with handoffs (54,280), and catches seven broken variants. A restore of all
disks with the former configuration reports a false loss; that is the limit in `docs/guarantees.md`. Two wrong guesses: the first model let a
pass rewrite an object without reading the committed state, which revived a removed one; and a pass without a catch-up was expected to lose
a file, but held in 617,304 states. The code still waits for it, since only then does a server know which records are its own.

## Costs

A changed location needs a command, even before the first export. Servers with a wrong `prefix` that is corrected no longer read the former
one's manifests, so after a reboot they wait until it is restored or moved. Different spellings of one store, such as two endpoints, count as two locations.
One object that always fails with a temporary error holds its server's pass, which names it. A large archive was not measured.

## Directories and verification in 0.3

An empty mount point looks like an empty archive. A directory that fails the conditions of `evict` is therefore used only if it contains `.haul`,
or with `trust_directory`; create `.haul` to start an archive there. A directory that has once met the conditions counts as unmounted while it
does not. Set `trust_directory` after moving the archive to such a directory. On the data directory's device, a missing object counts as
lost only if the archive was copied after the server last started with it, as `.haul/mounts/` shows; otherwise it is unavailable. An unmount under a release up to 0.2.0 may have left `.haul`
in the empty mount point; delete it there.

On a case-insensitive file system, uploads with equal content whose names differ only in case share one file, which the last removal deletes.
`.haul/references/` counts them, and includes the objects of releases up to 0.2.0 after one pass of the scrub.

`verify` works at any time, and needs every member. Each checks all its objects and segments as the scrub does, except those left by `--keep-exported`, writes missing ones from its copies,
replaces missing manifests and repeats removals. The command names what is still missing, and exits with 1. The servers continue
after a restart, and start again after a handoff; `--resume` waits for the latest verification instead of starting one.

Until a verification has passed, a missing object gives exit code 75. `--accept-loss` records it as lost instead, and exits with 0.
A move, and the upgrade to 0.3, start one verification by themselves, at the scrub's rates.
