# The store as one replica's disk

## Problem

`Store` had 30 functions, was also the coordinator and the catalog of a single server, and called the
exporter and the cluster through four setters. Every rule about versions existed twice.

## Decisions

- Three interfaces: `RecordStore`, `CopyStore` and `MetadataStore`. Reads come from this disk only, and
  repair arrives as appends ([extent-repair.md](extent-repair.md)), so nothing calls upward.
- A writer is an object with its own sink. With integer ids, an append that arrived after its writer's
  end needed a store-wide sink for its release.
- A Seal enters a state only through `seal_copy()`, on a disk whose bytes match it, since states spread.
  The first draft passed it through `merge_state()`, where one wrong Seal would have condemned three
  good copies.
- Operations no longer wait for the previous one to be durable. Index writes never fail and keep their
  order, so only reports need to wait. The attempt, the bytes and the Seal of a small file arrive as
  three calls, which would have cost four syncs in sequence; they share one data and one journal sync.
- An append's base state is checked by the worker, between rounds of the parallel hash. Ending the batch
  at each base state would have cost a sync for each, and hashing on the store's thread a second hash.
