# Signed revocations

**Problem.** Servers replicated bare serial numbers, so [a stolen server key could revoke any certificate](bugs/stolen_server_key_revokes_certificates.md) for good.
Earlier releases have stored such numbers, and these must stay revoked, also on a disk that is replaced after the upgrade.

## The rule

A server revokes a serial number for good if one of these holds:

1. It is in a list that an authority of the server's own `ca.pem` has signed.
2. The server's own disk has it, from this or an earlier release.
3. Two peers have revoked it. TLS authenticates each under its own name, and a thief has one.
4. One peer offers it unsigned, and this disk is from release 0.2 and has not yet merged the offer of every peer since the upgrade.

Each server offers its verified lists, without those that a larger list of the same authority contains, and the numbers that they do
not cover. Peers compare a digest of the offer, and fetch it in pages if it is new to them. The numbers and lists are stored as
documents that are never replicated, so the files of 0.2.1 need no migration.

If one peer alone offers an unsigned number, its second witness may be down. That peer then confirms nothing until a majority is known
to lack the number, so the answer is "unavailable" and never an admission. This needs two faults: an empty disk and a stopped peer.

## Options

| Option | Why not |
|---|---|
| Accept unsigned numbers until every stored one is covered, then refuse them for good (the first design) | An empty disk has no uncovered number. It either refuses at once and admits a revoked key, or accepts at its start and takes the thief's numbers |
| Lists as ordinary documents, verified when they are applied | Documents are never deleted, and each list repeats the earlier ones: 5,000 single revocations would store about 1 GB (an estimate). A thief could also overwrite a list with a higher version |
| Lists as ordinary documents, verified when they are merged | Servers confirmed each other by equal digests. The first to trust a new authority would differ from all, and serve nobody |
| Unsigned numbers apply only while their server offers them, like suspensions | A revoked server cannot return to withdraw them |

A confirmation now means "I have merged all that this peer offers" instead of "our digests are equal", which is all that
[the gate](bugs/revoked_truck_saves_on_two_cut_off_replicas.md) needs.

## What follows from it

- During a rotation, a list of the new authority applies at a server once that has the new `ca.pem`, or two peers have. It logs the wait.
- Numbers whose authority is retired stay revoked by rule 2, and `haul status` names them until the successor's list covers them.
- Rule 4 was missing at first. An independent test upgraded a cluster in which one server had missed a revocation and the host with
  `crl.pem` was replaced: two servers then admitted the truck, which 0.2.1 did not. A thief gains only the time until each server
  has answered once, and had that power just before the upgrade. Empty disks never use the rule.
- Suspensions stay unsigned, since the real server replaces its own. Reading the code shows a gap that remains: a modified server can
  write a suspension or an order with the highest version number, which nothing replaces until `documents/` is deleted.

## The key hash

A serial number of 0.2.0 is random, so it does not identify its key. Servers now hash the key of each certificate that they see, record it
with the truck's last handshake, and check it against the revoked numbers. Session tickets are kept on the server, so no message grows.

## The rules as shipped

`haul status` names the revoked serial numbers that no signed list covers, such as those of an earlier release. They stay revoked, but
once every server has run since the upgrade, a disk takes them only from two peers. Install the newest `crl.pem`; `revoke --admin --serial` adds one that it lacks.

A starting server serves nothing but its own status until it has the revocations of a majority of the servers, and of the nine voters. A running one serves operators and
stores a truck's bytes only if half of the voters, counting itself, had the same revocations within 0.5 s; for a truck, so must
another of its replicas. The answer is otherwise "unavailable". `haul status` and `haul fleet status` are exempt, since they must
explain such a server. During a partition, install the list on each side that has at least half of the voters.
