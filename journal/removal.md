# Removal beside a running upload

## The problem

A tombstone covers attempts, but in 0.2.1 a replica's bytes went to every attempt that it heard of. A replica that missed a removal therefore
[handed the removed bytes to a fenced stream's next attempt](bugs/fence_lets_removed_stream_return.md). The removal could not tell either: its last read took
any later attempt for one that had kept the bytes, so `erase` [omitted 7 of 630 erased streams](bugs/erase_omits_erased_stream.md).

## The rule

A copy has an owner, and a tombstone that covers the owner frees it. A later attempt *adopts* a copy by committing itself on two current replicas and merging
those same replies. A removal commits its tombstone the same way, and fails if a reply shows a later attempt. The two quorums share a replica, so one side sees the other.

| Option | Result |
|---|---|
| End a stream at its fence | Tried in 0.2.1. A failed erasure loses the rest of the input |
| Commit the attempt, then read any quorum | `resume.m`, `SEPARATE_READ`: the read misses a tombstone that later succeeds. The study found this too |
| A label beside each copy, as in the study | Not built. The state's synced prefixes already pair attempts with sizes, and merge in any order. The owner of a copy is the highest attempt with a prefix of its size, so old records need no migration |
| Acknowledge the tombstone on any two replicas, as in the study | `REMOVE_ON_CURRENT`: a replacement that has not caught up knows no later attempt. The study's model had no such replica |
| Two current replicas for every adoption | `CatchUpTest.RunningAgentSavesWithOneReplicaDownAndASecondRestarted` timed out after 20 s, and the upload of an evicted file failed. Only streams need them now: a truck that has the file would send the same bytes again, so it takes any two replicas once the third is silent |

`resume.m` holds in 589,581 states with a fence and a handoff, and catches eight broken variants. An adoption costs a resumed attempt one round trip and one more sync.
A first attempt, and one that only reconnects, pay nothing.

## Object Lock

0.2.1 committed the tombstone and then sent a DELETE without a version id. With a lock, `erase` failed, but `get` said that the file did not exist, and a
[delete marker hid the object](bugs/locked_object_is_hidden.md). A tombstone cannot be taken back, so where the archive may refuse, an intent comes first.

| Option | Result |
|---|---|
| Only read the locks before the tombstone | Wrong for a hold that is set meanwhile, and without the permission. It stays as a first step, so that a daily erasure writes no intent for each locked version |
| An intent for every removal | During an outage of any archive, versions would be unavailable and their disks stay full. A directory, a bucket without Object Lock, and a version without an object while the archive is down take the tombstone at once |
| Cancel at each refusal | `intent.m`, `CHECK_BEFORE_CANCEL`: a server that crashed had already deleted the object. A cancellation now needs the object to exist |
| Let a later attempt rely on the object after a cancellation | `CANCELLED_INTENT_COUNTS`: a delayed DELETE then destroys a file that the truck has deleted. That attempt gets an object of its own |
| Keep intents out of the manifests | A rebuild would restore a version without its object. The cancellation is in a manifest too, or a rebuild would delete the version once the lock has ended |
| Let the replicas wait as they do for an export | After a crash of the first replica the version stayed unavailable for more than 60 s. They now wait 3 s for each rank |

The object that readers need is deleted last, and of its S3 versions the newest, so a refusal at any point leaves the version readable.

`intent.m` held in 801 states and caught seven broken variants. Two cases remained, since an S3 request cannot be recalled: a DELETE of a crashed server
that took effect after another had cancelled the intent, and a PUT that arrived after the tombstone under a default retention. [The agreed deletion](deletion.md)
has replaced this intent, now for every removal, and handles both.
Amazon S3 was not tested: its responses are taken from its API reference, and MinIO's from `tests/test_object_lock.py`.
