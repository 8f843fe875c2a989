# Orders to trucks, and their reports

## Problem

Nobody could ask a truck for a clip, change a quota or renew a certificate without visiting it. A truck's last report lived on
the one server that had received it, and was saved every 5 minutes. The documents of `replicated-documents.md` existed, but
never left the servers and were never deleted. Rejected options below were rejected by reasoning, unless they have a figure.

## One mechanism

A truck subscribes with the versions that it holds, and the session sends whatever supersedes them. Nothing is queued per truck,
so a reconnect, another server and a lost state directory are all the same case. The answer comes back in the ordinary report.

| Question | Rejected | Chosen |
|---|---|---|
| Requests between servers | One list per truck: two operators at two servers overwrite each other | One document each. Its state is in the top bits of its version, so no amount of progress at an isolated server undoes a cancellation |
| Requests to the truck | One message each, which needs tombstones for cancellations | The whole list of open ones, versioned by its hash |
| Deleting requests | A week after they end: an old disk would bring back the pending version, and the truck would upload again | At a time fixed at creation and equal in all versions; expired documents are refused |
| Validating a configuration | In the command alone: curl would bypass it. Linking the agent into the server's layer breaks the layering | The program passes the agent's own check to the server |
| A full table | One limit for all: requests could block a revocation | Orders get three quarters |
| Spool listings | As documents: 12,000 of up to 1 MiB, in every server's memory | One file on each of the truck's three replicas, left compressed until an operator asks |
| Reports | As documents: each would rewrite a bucket file on 40 servers | Batched to the truck's replicas, and merged again when listed |

## Majorities

A write used to need two syncs. With 40 servers, a read would then need 39 answers before it could say "no such request", so one
zone's outage would stop it. Writes and reads now use a majority. A configuration reads before it writes, so a server with a slow
clock still produces the highest version.

The first version let a restarted server count as soon as it had fetched from one peer, which suffices for revocations. Reading the
code again showed the counterexample: it is wiped, fetches from a peer that missed the write, and the two deny a confirmed request.
It now counts only after fetching from a member of every majority. In the random test, with half of all messages lost, a majority
confirms 761 writes in 200 seeds where the test requires 1,000; it runs 400 seeds now.

## Certificates

`fleet renew` cannot remember what it has delivered, and must survive an interruption between issuing and delivering. It therefore
compares the authority's newest certificate with the serial of each truck's last handshake. Renewing whichever key a truck presents
would keep a replaced, stolen key alive, so only the newest key is renewed. `ca.pem` never travels: a stolen server key could
otherwise take the fleet over for good.

## Small things that were wrong first

- The session discarded a report above one a second. The last one of a burst says "done" and may have no successor, so it now waits.
- `haul send` on a truck replaced the agent's report with an empty one. An agent's report now has precedence for a day.
- Merging by the latest time let one server's clock, years ahead, hide a truck's silence everywhere. Such a contact is now discarded.

## The slowest command

With 12,000 trucks, each other new command took about a second or less, but `fleet renew` took 62 s: it parsed and synced each certificate in
turn, and the servers then synced 85 bucket files in turn for each batch. On eight threads in both places it takes 23 s (one run each;
the two were not measured apart).

## One configuration to 12,000 trucks

Each truck proves a configuration with a new session, so a rollout costs 12,000 handshakes. Three servers and the generators shared 8 cores.

| Schedule | Applied | Uploads lose, CPU saturated |
|---|---|---|
| Unpaced | 12.4-12.8 s; 5.5 s with spare CPU | 15.5%, 4.2%, 9.2% over 30 s |
| A timer between sessions, 45 s in all | 80 s (one run) | No result: the disk filled |
| Deadlines from the start (`BroadcastSchedule`) | 47 s | 5.1%, 0.4%, 10.9% over 60 s |

Late timers add up on a busy server, and deadlines do not. Controls without a rollout lost -1.2% and 0.7%. The windows differ, and
pacing only spreads the cost. Skipping the new session when only rules change would remove it, and is not built.

With 40 servers on those 8 cores (load average 44, 176,000 datagrams dropped by full sockets), 11,904 trucks applied it in 38 s. The other
96 got no session in 30 s and rolled back a good configuration; the run ended before their retry, which is due after ten minutes. All 96
had odd indexes, which suggests one of the generator's two threads. That is unconfirmed, and needs a run on separate machines.
Forty servers and 2,000 trucks on a busy machine of 32 cores took 4.3 s, with no rollback.
