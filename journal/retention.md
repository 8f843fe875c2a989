# Retention

## The problem

Users could not keep video for 30 days without a cron job of `erase`, which removed 115 to 176 files a second with six LISTs each. The target fleet saves
100 million files a day, so retention must delete 3,000 a second, unattended, and never early.

## The design

The rules are [one replicated record](deletion.md#where-holds-live). Each truck is scanned by the first of its replicas that answers, through the ordinary
list, so [segments](holds-and-segments.md) need no expiry of their own. The expired versions of a page are one batch of [the agreed deletion](deletion.md), and
`AgeLimit` is the whole rule of age.

| Choice | Rejected |
|---|---|
| A pass every hundredth of the lowest `max_age`, at most 6 hours apart | A due time per truck is more state, and a pass already skips young segments |
| An intent carries the rules' revision, and the decision reads the rules after it | Without that, a paused server deletes by rules that ended long before |
| Servers read the rules every 2 s, but only once a frame has said that any exist | Polling from the start adds messages to every idle cluster, and changes every simulated schedule |
| A pattern without a wildcard also names a directory, unlike an expendable rule's | `incidents` before `*` would otherwise not protect `incidents/a.mp4` |
| A rule after `*`, or after the same pattern, is an error | The exception would silently never apply |
| The `removed` event is off by default | A receiver for 0.2 takes every event for a completion |

Of 25 variants of a retention file as editors save it, 19 gave the same rules, five a message with the line and the cause, and the empty one ends all rules, as specified.

## Speed

`benchmarks/erasure_rate.py`: three servers and MinIO with a versioned bucket on one idle machine with 32 cores, twelve trucks of uneven size, three runs each.

| Retention | Files/s | Servers' CPU per file |
|---|---|---|
| Each purge by itself, 4,000 files | 358 to 438 | 9.4 to 10.9 ms |
| Shared listings, `DeleteObjects`, and one read per batch, 20,000 files | 1,184 to 1,449 | 2.4 to 3.0 ms |
| The same without an archive | 3,729 to 3,987 | 1.1 ms |

A purge lists two prefixes that are nearly always empty, and deletes two keys with up to four requests each. `S3Batches` answers a sorted range of such
listings with one page, and deletes the keys that have one version with one request. Anything unusual takes the old path. So does every file over 5 MiB, since
only a listing per key finds unfinished multipart uploads on MinIO; and so does a bucket with Object Lock. Removals use at most 128 connections.

The target of 3,000 is missed with an archive. The first truck has a third of the files, and its pages ran one after the other. Four pages now overlap; that change, and a
bucket without versioning, are not measured on an idle machine. The profile has no single cause: each version costs five commits on three replicas, and allocation
takes a quarter of the servers' time. A commit per batch would be the next step.

`erase` sent one request per version, and paid for three commits and five reads where 0.2.1 had one of each: 1,542 to 1,818 files/s without an archive,
where 0.2.1 had 3,800 to 4,200 on another machine, and 274 to 295 with MinIO. It now sends up to 128 versions of a truck in a request, which share one deletion.
A version that needs a fence takes the single path. One run each, with 8,000 files, on 8 idle cores at `-O1`:

| Files/s (servers' CPU per file) | Single requests | Batches |
|---|---|---|
| `erase` without an archive | 875 (4.6 ms) | 2,677 (1.2 ms) |
| `erase`, versioned MinIO | 238 (10.0 ms) | 737 (2.7 ms) |
| Retention, versioned MinIO, whose path is unchanged | 1,379 (2.3 ms) | 1,439 (2.0 ms) |

MinIO is not the limit. On the same cores, `DeleteObjects` of 250 keys removes 4,700 versions a second with four requests at once, and 8,500 with twelve; without versioning, 4,800 and 10,100.
Retention keeps the busiest ingest thread running for 3.6 of its 5.5 s, which alone caps it at 2,200 files/s. The profile is flat: allocation, copies and destructors of `UploadState`.
MinIO takes another 1 ms of CPU per file, so the eight cores allow 2,700. The target needs fewer messages and store calls per version: one `SyncRequest` per batch and phase.
`erase` also waits for each page before it lists the next.

## The simulation

A server ticks four times a second, so years cannot be run event by event. `haul stress retention` skips up to 60 days at a time on every wall clock and
oscillator, about four years in a seed, while the faults, the clock steps and the commands of `PolicyLoad` go on. `PolicyChecker` passes each deletion by a rule
to the checker of true ages. The seeds found a version that could never be deleted, and two faults of the checks: the audit did not wait for a takeover, and the history
checker rejected a commit that followed a permitted fall of the offset on a damaged single server.

A skip is a pause of everything, also of requests in flight. Two seeds from 5000 on failed for that reason, in [one open bug](bugs/skipped_time_fails_retention_seeds.md).

One run of seeds 1 to 5 ended with a segmentation fault in seed 3. A review of the callbacks of decisions, deletions, takeovers, holds, the scan and `PolicyLoad` found no dangling reference,
and no later seed has crashed. The cause is unknown. That seed was the third of its process, so a reproduction needs `--seed 1 --count 5`, at about 3b735549, under AddressSanitizer.

## Intervals and ordering as shipped

A pass starts every hundredth of the lowest `max_age`, and at least every 6 hours. An erasure by age deletes nothing that commits while it runs; it first stops an incomplete upload, which the truck then starts again. Sending a file again only widens its recording for holds.

Holds and rules reach the archive before their commands succeed. A change that failed may still take effect: repeat it, or its opposite, until that succeeds.
With all servers up, `hold list` and `retention show` complete it first. After a restore or a rebuild, nothing is deleted
until the servers have read the archive. Without an archive, a restore of all disks also restores the holds and rules of that time.
