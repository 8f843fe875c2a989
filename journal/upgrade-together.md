# Servers upgrade together

**Problem.** Release 0.2.1 could run beside 0.2.0, and paid for it in six places: two checks in the handoff, the map's
limit of changes, the write-back of reads, the clock majority and the document replicator. Seven open bugs existed only
in such a cluster, and three of them came from those checks. Release 0.3 changes the meaning of ages, removals, manifests
and revocations, so each would need a second mode.

| Option | Cost |
|---|---|
| A rolling upgrade with a persisted gate, which enables the new rules once every member has sent protocol 3 | Both modes of four mechanisms, and tests of every mixture |
| Stop all, install, start all (chosen) | Uploads pause for one restart, 8 s in an earlier measurement; trucks keep their files |

## Peer protocol 3

A frame of protocol 2 is refused with a message that names the step, in the log and in `haul status`. The version is
checked even if the other fields do not decode, since they may change freely.

An operator who upgrades one server at a time, as for 0.2.1, must not start a handoff by it. A server that no peer
reaches gives up its lease, so the majority would have replaced it after the timeout. Each direction needs a rule:

- **The old release has the majority.** Its code replaces a member without a report in etcd. A new server that refuses
  a peer therefore keeps its report there, without the key that says that it is alive.
- **The new release has the majority.** The old server publishes nothing. Each report names the peers that its server
  has refused within the replacement timeout, and a named member is not replaced. A single flag, "some peer is refused",
  was rejected: one forgotten old server would stop every replacement.

## Peer protocol 4

Holds cover more versions than in 0.3.0, and their records change by ballots. [A server of 0.3.0 deleted a held file](bugs/former_server_deletes_held_file.md),
so protocol 4 refuses 3 by the same means. No frame has changed for it.

## Format 3

Format 3 only appends fields, which 0.2.1 would skip and then drop when it rewrites a record. The migration from
format 2 overwrites the two copies of `index-format` in place, so it needs no space and no time, and 0.2.1 refuses the
directory before it opens any other file in it. Tables and journals of both formats are read alike.

## The write-back

A read now also writes back the last append and the fence, which 0.2.0 could not store. The cluster tests and 100 seeds passed with it.
A read of a running upload may cause one more index write; that was not measured.

## Samples instead of programs

CI built 0.1.1 and 0.2.0 for the upgrade tests. Those that ran them beside new servers are gone, and the others open stored
samples. Only 0.2.1 is built, because its agents must keep uploading and because an extracted sample has other inodes than the agent's
records name. The fleet sample runs under a shifted clock, since its orders and certificates expire.

## Branches that stay

Three branches whose comments named 0.2.0 turned out to serve something else. A prefix stored by 0.1 has no ordinal,
which `get --follow` must handle. A stream's last report has no idle interval. The 503 of `/v1/trucks` at a starting
server is part of the API. Status 410 for the paths of 0.1 is a refusal.
