# No prefix mixes two contents

## Problem

Restored agent state can send two contents under one upload id. The store could check a base state, but nobody supplied
one. Reading the code showed five places where bytes of one content could follow another's: a replica that holds another
prefix, a repair from another replica or a partial object, a session that skips to another writer's commit, bytes that the
truck sent before it saw `Opened`, and a `get --partial` that changes replicas.

## Options for the base state of an append

| Source | Cost |
|---|---|
| The entry server hashes every byte | A fourth, serial hash: 0.7 CPU-s per GB on the ingest thread |
| The truck sends states with its ranges | A replica takes up the bytes at any offset, and ranges arrive in any order |
| **Replicas report the state after this writer's last stored byte** (chosen) | About 100 bytes per status |

Within one writer the bytes are one content, so a base state is needed only after a discontinuity. The entry server's window
starts at a reported state, and it hashes from there to the offset in question, which happens after a rewind or a repair.
The store refuses a discontinuous append without a state, so forgetting one costs a round trip and mixes nothing.

A writer that another one passes must reopen, since only the truck can compare the new prefix with its file. So must one that
sent before `Opened`, unless its id derives from its content.

## Repairs and reads

A source has no hash state at an arbitrary offset. Hashing from the requested offset to its end would read gigabytes before the
first byte. Each extent now stores 64 bits of the digest of the prefix that it ends (10 bytes in the index), a read returns it,
and the worker that hashes the fetched bytes anyway drops them if the digest differs. Migrated extents have none, and need none,
since their ids derive from content. A partial object is compared from its first byte. A partial `get` from offset 0 hashes what it
returns; one that starts elsewhere cannot be checked.

## The simulation

The library of contents had recorded a fork as every splice of the new bytes onto an old prefix, and each read was matched alone,
so a mixed prefix passed. It now follows each writer's content, and checks every `Opened`, every `get` and every disk as a whole.
