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
