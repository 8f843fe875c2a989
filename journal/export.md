# Export, eviction and rebuilding the index

Partly superseded by [archive-replica.md](archive-replica.md).

## Problem

The ingest disks hold hours of traffic, and a truck has deleted its copy. An upload must reach the
bucket once, and the local copies may go only when that is certain, through crashes of any server and
outages of the target.

## Decisions

| Decision | Rejected | Reason |
|---|---|---|
| The queue is a set in the store's index, changed in the record that completes the upload | A separate queue | No crash can separate the completion from its queue entry. Memory holds at most 10,000 entries of any backlog. |
| Verify by reading the object back | ETag or checksum headers | A multipart ETag is no hash of the content, and checksum support differs between servers. It doubles the traffic to the target. |
| Replicas export in rank order, two minutes apart | A lease | The key is derived from the content, so a duplicate is harmless and needs no coordination. |
| One immutable manifest per state, named by its hash | Object metadata; one index object | Keys shorten long names, and neither records removals or the order of versions. States merge in any order, so writers never conflict. |
| `rebuild_index` is off by default | Rebuilding whenever the disk is empty | It reads one object per upload of the whole fleet, and in a cluster an empty disk is normal and is refilled by the other replicas. |
| libcurl's Signature Version 4 | An SDK | Debian has none. libcurl 7.88 signs the query as given, so the code passes it in canonical form. |

## What the system tests found

They run real servers against MinIO with a versioned bucket, which makes a second write of a key
visible. The unit tests' target in memory had hidden the first item.

- A kill between the write and the export record wrote the object twice, and a replica without a
  quorum wrote it three times. The exporter now first verifies any existing object. That costs one
  404 per upload; a conditional `PUT` would cost none, but not every compatible server has it. A
  directory is still rewritten, since a visible file there may not be synced.
- Against SeaweedFS 4.18 (run once; MinIO starts in a second on one port, so the tests use it), a fresh
  server answered several writes with HTTP 500. The retries succeeded, but one object was counted twice.

Found by reading the code again:

- Any failure delayed all exports, also a missing quorum for one truck. That now delays one upload.
- A hanging webhook receiver could occupy every export thread, and each retry of the backlog wrote its
  manifests again. Now one event probes a failing receiver, and the backlog makes no requests.
- During a rebuild a single server answered "not found" and gave new completions lower sequence numbers
  than the restored ones. It now refuses with exit code 75.

## Two wrong defaults, found in review

**Another device is not another disk.** Eviction only required that the directory's device differ from
the data's. The system tests themselves evicted to `/dev/shm`. With the data on its own disk, an empty
mount point on the root file system passed too.

| Rule | Fault |
|---|---|
| Reject tmpfs and the root file system | An empty mount point below `/srv` or `/home` still passes. |
| The directory's device differs from its parent's | In a container, a bind mount of an empty mount point passes. |
| A marker file that the operator creates | Covers every case but tmpfs, but a correct NFS mount would silently not evict. |
| Refuse to export to a doubtful directory | A directory on the data's disk is a valid target without eviction. |
| **A network file system, or the root of a whole local one** (chosen) | A subdirectory of a local archive disk needs `trust_directory`. |

Keeping the copy was not enough: objects written into the empty mount point vanish when the file system
is mounted, and their uploads had left the queue. A flag in the store now queues them again, and a
replica whose target lacks an object writes it. After the directory has once qualified, every request
checks it again, which reads the mount table each time.

**A cluster answered during a rebuild.** Wiped replicas catch up from each other at once, so two current
ones agreed that a saved file did not exist. Refusing only on the rebuilding server leaves the other
entry points wrong, and a notice that expires turns its crash into wrong answers. Every peer message now
has a flag, which the receiver keeps until the sender clears it or leaves the map. A wiped replica's own
reply carries it, so no notice can be late. The cost: a forgotten `rebuild_index = true` makes the whole
cluster refuse requests while that server starts.

The first start-up probe of the target shared the exports' backoff. A unit test showed that a failing
probe then took most of their turns (8 attempts in 10 minutes instead of more than 10).

## Speed and memory

`benchmarks/large_store.py`, single runs at a load average of 80 to 100, so only large differences
count.

| Change | Before | After |
|---|---|---|
| Four small uploads share a slot (files of 1 kB to tmpfs, per second) | 517 | 1,255 |
| Peak memory for 50 MB files to S3, 8 slots: `malloc` instead of `aligned_alloc`, and a part buffer of the final size | 1,502 MB | 850 MB |
| The same: buffers allocated on the store's thread instead of the workers | 850 MB | 380 MB |

The live buffers are about 300 MB. The rest was free memory in one `malloc` arena per worker thread.
A small upload makes four requests and three index commits in sequence, so its export is bound by
latency; a server's mean load is below ten files per second, and `concurrency` raises the rate.

## An evicted prefix had no checksum

`get --partial` returned 311,221 zero bytes with exit code 0 after the object was overwritten. The
identity's SHA-256 covers only a whole file, and eviction dropped both the extents' CRCs and the hash
state. A second path was worse: when a truck resumes an evicted prefix in a cluster, the replicas copy
it from the target to their disks, where altered bytes got fresh CRCs.

Records, peer messages and manifests have a fixed encoding that release 0.1.0 must still parse, so the
only free field is the object's key.

| Option | Fault |
|---|---|
| Keep the hash state after eviction | It is local: a refilled replica and a rebuilt index lack it. |
| The prefix's SHA-256 in the key, checked by `get` | Repair reads ranges, and stays unverified. |
| The same, with the server reading the whole object before the first range | A prefix of several GiB exceeds the 15 s timeout of `get`, and needs a cache. |
| A checksum list under a key derived from the object's | A deleted list looks like an export of 0.1.0. |
| **A checksum list whose hash ends the object's key** (chosen) | The export reads the copy twice, and each block read fetches the list (32 bytes per 4 MiB). |

The hash has 128 bits because a file name has only 255 bytes. Records that 0.1.0 evicted hold nothing
to verify against; refusing them would lose data, so they stay readable and the manual says so.

Refusing an altered prefix would have stalled a resumed upload in a cluster permanently, since only the
final hash mismatch used to end that generation (a missing object already had this effect). Two
replicas that cannot restore the prefix now end it. A cluster also reported an unreadable object as
exit code 75, against the manual; it now lists the upload again and reports 1 if it is unchanged.

Complete files need no list: `get` withholds the last block until the SHA-256 matches, and a repaired
copy is served only once it is verified. A list would add a request to every export.

One path remained between the two cases. A slow `get --partial` can outlast the upload's completion and
eviction, and then reads a part of the complete object, which nothing verified. Before its last block,
`get` now looks the upload up again, and hashes the rest of the file if it has been exported whole.

## Keys, checks and removal in 0.3

| Object | Key |
|---|---|
| `camera/front.mp4` of `truck-7` | `truck-7/camera/front@SHA256.mp4` |
| A further version with that name and hash | `truck-7/camera/front@SHA256.UPLOAD_ID-SEQUENCE.mp4` |
| Its prefix; from an agent, with `UPLOAD_ID` for `SHA256` | `.partial/truck-7/camera/front@SHA256.mp4.OFFSET-of-SIZE.GENERATION.LIST` |
| Manifests, the catalog, checksum and hash lists, the names of begun prefixes, the cluster id, its members and other markers | Below `.haul/` |
| Objects of a second cluster | Below `.clusters/CLUSTER_ID/` |

Unusual bytes become `%XX` and long names a hash, so take `export_key` from `haul list --json` or the webhook. An S3 object has a content
type, and the metadata `upload-id`, `modification-time`, `completion-time` and, percent-encoded, `label-KEY`.

A truck's first replica writes the object, verifies it, writes a manifest and commits the record; the others take over after
`cluster.export_delay`. Failures are retried independently, and trucks take turns, so one whose requests stall delays no other, unless `concurrency` is 1. A long outage fills the disks, and uploads then wait.
A request fails after 30 s below 1 KiB/s, and is tried up to five times, over 4 to 8 s if the store throttles. On a slow uplink, objects take turns.

### Lost objects

| Check | In S3 | In a directory |
|---|---|---|
| Before calling a file saved without its bytes | Reads the object | Reads the file |
| Before evicting | Reads it; for 5 s after its export, compares the size and ETag of the verified write | Reads it |
| The scrub, which also replaces lost manifests | Compares size and ETag; reads it if the ETag is new or unknown | Reads it |
| A ranged download | Compares each block with the object's hash list. Without a list, the first range waits for a read of the whole object | The same |

Keep the servers' clocks synchronized: a replica whose clock differs by seconds downloads every object.
Objects above 16 MiB have a hash list, unless a release up to 0.2.0 exported them; those get one at their first ranged download.
Release 0.1.0 recorded no checksum of a prefix, so its first check or read records one.

A lost object raises an alert and is written again from any copy. Without one, `get` exits with 1 until the file is sent again or the object
restored, as it does for cold storage. Discard the output of a failed `get`. An object that the scrub cannot check sets `haul_export_failing`
until it can.

`haul remove` deletes a version's objects, noncurrent ones included, also from a full archive. If that fails, the servers keep trying; while the
archive is down, an exported version stays listed. An export in progress is deleted as it arrives. A version under S3 Object Lock stays listed and
readable, here and in the bucket, and the command exits with 1. So does one that is being exported to a bucket with a default retention.

Objects that `--keep-exported` or release 0.1 left are never deleted, nor are that release's objects in a shared archive; `remove` names them.

One truck leaves a third of the export's memory to the others, and at least one part if two fit.
