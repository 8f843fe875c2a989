# Replicated documents, and revocations on them

## Problem

Release 0.1.1 read `crl.pem` on each server by itself. A revoked truck uploaded through any server that had missed the file,
and an interrupted copy, which leaves 0 bytes, restored its access at the next reload. Requests, configuration and renewed
certificates will need the same thing: a few small values per truck, at every server, without etcd.

## Mechanism

A document is (key, version, content). A table keeps the highest (version, hash) of each key, so merging commutes. None of
the rejected options below was built; they were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Where | A truck's three replicas: any server may accept a truck, and a handoff would have to move the documents | Every server. Three documents of 700 bytes for each of 12,000 trucks are 25 MB |
| Finding differences | A change log with a cursor per peer: a restart or a restored disk invalidates 39 cursors, and each costs a full listing | One digest, then 256 bucket digests, then the revisions in the buckets that differ. No state per peer |
| Spreading | Gossip alone takes several rounds of 1 s | The writer pushes to all and waits for two syncs. One comparison a second with a random peer repairs the rest |
| Storage | A log needs compaction and rules for a torn tail. One file rewrites 25 MB for each request | One checksummed file per bucket, replaced atomically. Damage costs one bucket, which a peer supplies again |

A server fetches from one peer at a time; otherwise a new one would receive the table once per peer. A change is visible
before it is synced, because a failed disk must not delay a revocation. Only the acknowledgement waits.

In `DocumentReplicatorTest`, a new server joins ten that hold 36,000 documents of 700 bytes (25.2 MB). The first version
sent 69.0 MB. After a truncated reply it listed the finished buckets again, and the ten kept comparing themselves with the
half-filled table. A reply now names the bucket at which it stopped, and a server that is fetching answers no comparison:
26.4 MB, within 3 s at round trips of up to 60 ms. The two changes were not measured separately.

Two writes of one key at servers that have not heard of each other are ordered by the callers' clocks. `fleet-orders.md`
later added expiry, and replaced the two syncs by a majority.

## Revocations

The first idea was one document per signed list, which each server would verify. The lists are cumulative, so they grow
quadratically unless superseded ones are deleted. A deletion that overtakes its successor, or a successor from an authority
that one server does not trust yet, then restores access for a while. One empty document per serial number has no such
state: the set only grows. The cost is that the signature is checked only where the list is installed, so a stolen server
key can revoke certificates. It can already read and remove every file.

`revoked_trucks` must stay reversible, so it is one document per server, and the union over the map's servers applies. A
server with an empty list therefore undoes only its own suspensions.

Readiness alone would leave a window, since trucks do not read `/readyz`: a returning server can commit a small file in the
same two round trips that its first fetch takes. It therefore refuses connections until it has fetched from one peer. A
server that reaches no peer could not commit anyway.
