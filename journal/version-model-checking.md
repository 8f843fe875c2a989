# Checking the version model in the code

## Problem

The seeds of 0.1 ran only `send` against replicas. Every file that 0.1.1 lost, it lost elsewhere: in the agent, the archive or a
rebuild. The history checker also excused a cancelled upload that became the latest. The [models](model-checking.md) check the new
rules one at a time, but neither their composition nor the code.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where to replace the spool | The agent's old interface ("hash this file", "remove this file"); system calls | System calls. The faults of 0.1.1 were inside those two operations |
| What an agent's version should contain | Ask the agent; record what reaches a server | Record it, and compare each Seal with every content that the file has had. The check then trusts nothing that the agent believes |
| P8 at an eviction | The object exists now; this process has seen it intact | The second, since the archive may lose it just after the check. The final reads cover the rest: a loss is excused only if the damage followed the version's last completion |
| Disks at each completion | Recover all of them; a sample | Recovery dominated the profile. First completions are sampled, and repeated ones, which may rest on an object, are all checked |
| Order in the history | Only among successful uploads; also after killed ones | Also after killed ones. A resume offset is now only a lower bound, because writes need no current replica |

The first version ran each spool job atomically, so no crash fell between the rename and the unlink. Reading the agent showed that
gap; no seed could. Faults are now also timed within a removal, and just after a completion or an eviction.

## What the seeds found

The first 300 seeds had 79 failures; about half were errors of the checks. Later sweeps had about 1 in 1,000.

| Defect | Kind |
|---|---|
| An attempt completed on, or was evicted against, an object whose own attempt a tombstone covered *later*. The object stayed, but every reader skipped it. `archive.m` had let a covered object be read | Lost data |
| The agent compared a file with its latest inspection instead of the proven one, and deleted a log that was written between two system calls. A fix of 40 minutes earlier had introduced it; 1 seed in 16,000 | Lost data |
| A log took its position under its name when its first inspection completed, and jobs complete in any order. On FAT, a new log took the record of an empty predecessor | Wrong latest version |
| A change on a restored etcd made a second map of the same version | Two replica sets |
| After a handoff, the only copy of a lost object stayed on a drained server | P8 |
| A repair copied an altered object, and the truck's right bytes were then refused for good | Permanent failure |
| A prefix of the full size was evicted before its Seal, so the version was never exported and had no event | Dropped event |
| Manifests were written before the cluster id was known | Stalled export |
| An empty file counted as a fork; a writer outlived its store; a short repair was requested in an endless loop | Failure, crash, hang |
| A lost version stayed a pending repair, so the signal to replace the next server never came | Liveness |

Errors of the checks, each of which first looked like lost data: the simulated etcd did not keep the cluster id; every disk was
wiped before the last prefix was exported, or when only a twin with equal content was; an old disk in a destroyed server counted as
a copy; the simulated `get` did not verify the hash, as `haul get` does.

Three states need an operator, whom the final audit now plays: a disk with read errors that may hold the only copy of some bytes is
replaced; a destroyed server is declared lost, again after a restored etcd; and a spare joins if too few members remain.

## 50,000 fresh seeds

Seeds 2,000,000 to 2,049,999, on a build just after f2bcfe1, had 17 failures.

| Seeds | Failure | State |
|---|---|---|
| 1 | An older instance of a log became the latest | Fixed afterwards; the sweep was not repeated |
| 9 | A merge after a restored etcd made a destroyed server a member again while another was lost, and the operator's commands did not end that | Open; uploads stop |
| 1 | An agent never uploaded one file, without an error | Open |
| 1 | A seed ran for over 300 s; one sample was in the scan of a reservation | Open |
| 1 | A former replica kept the last intact copy and did not return it | Open |
| 1 | A saved file that was restored from an interrupted deletion was uploaded again under another name | Open |
| 3 | Errors of the simulation, judged from their logs | Corrected |

## Exemptions that could hide lost data

A review found three exemptions of the checks that were too wide. Stricter checks replace them:

| Exemption | Stricter check |
|---|---|
| A forked upload skipped P8's eviction and mismatch checks, also when complete | Only an unsealed fork does. Otherwise copies and objects are compared with the content that matches the Seal |
| A damaged object excused the loss of every replica, also without an eviction | Eviction must be on, and two servers (one without a cluster) must each have freed the reported bytes in favour of an object, or have had a disk fault at any time of the run |
| The timeout of the final queries had risen from 30 to 60 s | 30 s. It restarts once if the audit replaces a disk, which it does only after 20 s and for which a query may wait |

With them, seeds 3,000,000 to 3,009,999 had no lost data, no wrong answer and no query timeout. No planted fault has exercised
the stricter conditions yet. One job took 100 s longer than the others; its slow seed was not identified.

Two seeds, 3005768 and 3007079, never became healthy; this is open. A replica has a prefix of a complete version whose object the
archive has damaged. Its repair fails with `kNotFound` about every 1.4 s and stays pending. That period suggests that the queue
erases the repair and a record change requests it again, which was not traced. Both seeds pass the remaining checks if the health
check is skipped.

## Planted faults

| Patch | Named tests | Of 100 seeds |
|---|---|---|
| `order_by_arrival`; `reservation_ignores_attempts`; `later_instance_keeps_ordinal` | 1; 1; 1 | 12; 27; 8 |
| `completion_trusts_export_record`; `eviction_without_check` | 1; 6 | 3; 49 |
| `answer_during_rebuild`; `rebuild_forgets_tombstone`; `rebuild_forgets_repeated_completion` | 1; 1; 1 | 13; 5; 54 |
| `deletion_ignores_stat`; `drop_old_replica_early` | 1; 1 | 29; 7 |
| `commit_after_one_sync`; `answer_before_catch_up` | 29; 30 | 81; 100 |
| `tombstone_covers_next_attempt` | 1 | None in 700: the covered attempt is simply repeated unless the tombstone is late |
| `ignored_incarnation` | 1 | Not run |

## Review of the rules and the code

The write, read, reservation, removal, repair, export and rebuild paths and the agent's transfers were read against `docs/versions.md`.

- `list` could show a size that only one disk had, and later less. The catalog knew, but the API did not say so. It now does
  (`"replicated": false`), and the history checker accepts a fall only after such an entry.
- Digests are compared only between replicas of equal length, and appends do not name the hash state that they extend. After
  restored agent state, a forked and unsealed upload can therefore have a committed offset with one true copy. In one seed
  its exported prefix matched neither content that the checker had recorded; the splice was not traced. No complete version is
  affected, since a Seal enters only a disk that matches it. The final audit skips the copies of such a prefix.
- A server passes on a complete object of a directory archive unchecked, so an altered one reaches `haul get`, which fails only at the end.
- An earlier instance that is saved but cannot be deleted does not delay later Seals, although `instances.m` requires that. It keeps
  its ordinal unless its content changes. No seed makes a deletion fail.

## Overload

`haul stress overload` charges each server's turn for its packets, requests and peer messages. Real speeds would need 10,000 files a
second, so servers are 100 times slower and their budget of opens that much smaller; timeouts keep their values. A baseline at
part of the capacity would recover trivially, so 24 trucks saturate the cluster.

With the collapse of 0.1.1 planted (no credit, opens repeated until answered), three backlog seeds saved 169, 0 and 0 files in 8 s,
against 1,632, 1,792 and 910 before. Without it no seed collapses, but 65 of 320 stayed below 90% (the worst at 50%), and on a later
commit 6 of 36 (the worst at 79%). In three of those six, a server that had been slow still reported its old delay, so no
truck returned to it. A decay of 1/8 instead of 1/32 fixed those three and failed another. The others are not diagnosed.

## Sweep of c7c7e7d

47 of 49 batches of 1,021 cluster seeds from 4,000,000 finished within 300 s; the other two may hold a seed that never ends.
[instance-order.md](instance-order.md) has the causes of those in the agent.

| Seeds | Failure |
|---|---|
| 4007138, 4031358, 4043621 | An older instance of a followed log is returned as the latest |
| 4007268, 4018820, 4036768, 4045355 | Uploads unfinished after the faults ended |
| 4031445, 4037786 | No copy can be read after the faults ended |
| 4001480 | A replica lacks its copy |
| 4035133 | A restored file is completed twice |

Of 100,450 plaintext stream seeds, 8003995, 8029078 and 8062820 fail explicitly although a path only strips options. Seed
8088919 delivers altered bytes behind `swap_words`, which no DSS checksum detects, but the checker did not recognize the
change as such a swap.

## The servers' failures of these sweeps

Each was replayed on the build that had failed, with only the checkers or print statements changed.

| Seeds | Cause | Change |
|---|---|---|
| 4031445, 4037786, 4001480, 7100156 | An error of the check. A removed version was sent again with a shorter prefix, evicted after a check, and its object then destroyed. The freed size was compared with an offset of the removed attempt | The comparison uses the uncovered attempts |
| 5001315 | Judged from its log, and not replayed: two disks failed their writes, so one server alone stored, exported and evicted a prefix, whose object was then lost | One eviction suffices for bytes of which no truck was told |
| 3005768, 3007079; by its symptom 5043739 | Each pass of the archive's scrub marks a record unprocessed. The store reports that write, which requested the concluded repair again. The first guess, the repair's own writer, was wrong | The queue remembers the records for which no source had the bytes |
| 53582 at 0d4371d | The drained server's deletion failed on a disk error, and no scan followed. When the archive lost the object later, nothing offered that copy | A failed deletion, or a record that arrives behind the scan, schedules another. Reading also showed that two former replicas of one partition overwrote each other's offers |
| 5214011 (over 300 s) | Not the reservation's scan, where the samples fell. With frames lost and reordered, each gap repeated about 120 pending requests. Their replies came in separate frames, and caused further gaps: 1,700 repetitions in 0.3 s of virtual time | At most one repetition per peer in 20 ms. The grants that wait for one key are limited too |
| `stress agent` 10067945, 10066444 | Judged from their logs: four of six servers were destroyed, so no map had three; a twin's object counted for a lost version | The simulated operator restarts one; the version's records must agree |
| 30739802 at 44dd8d2 | A replica exported a prefix that only its disk had. The archive lost the object, and that disk was restored from a snapshot. The export record kept the longer size, so `get --partial` failed at the end of the committed bytes, which were intact | The exporter retries until the size is committed (`models/prefix.m`) |

A second review found further exemptions, which are now closed:

| Exemption | Stricter check |
|---|---|
| Any removal of a version turned P7 and P8 off for all its later attempts | Only for attempts that reached a server before that removal ended. A deleted object must not be the one that a later attempt depends on |
| One attempt without a Seal exempted its whole version from the order check | Such an attempt cannot make a version the latest |
| Nothing checked which version `get --partial` selects | It must not be one that a completed upload has superseded |

| Build | Fresh seeds | Failures |
|---|---|---|
| The product code of 126be84 | Five ranges of 6,000 from 5,000,000, stopped before their ends | 5001315, 5043739, and an unfinished upload of an agent |
| With the [map fence](map-fence.md) and the stricter checks | 48,000 | 5214011, and an older instance of a log as the latest (6007556). No handoff was stuck after a restored etcd |
| With the limit on repetitions and the agent's corrections | 50,004 | None |
| 44dd8d2 | 50,004 | 30739802 |
| 43ccd25 with its correction | 50,050 | None |
| 67d4703 | 50,025 | None |
