# Groups and rollouts

## Problem

An operator's trial could not group trucks by depot, and its 5% rollout, a loop of `fleet configure --truck`, replaced a truck's quota override.

## Delivery

| Option | Why not |
|---|---|
| The servers merge the groups into the fleet's document | It would reach agents of 0.2.1, but needs a version that rises with every input. A maximum of times misses a write by a slow clock, and a sum falls when a truck leaves a group |
| Trucks receive all groups and their labels, and select themselves | Every truck would pay for each change of any group, on a metered link |
| **A document kind of its own, whose version is a hash** | Chosen. Widening a rollout then sends nothing to the trucks that have it |

A hash orders nothing, so a server that is behind could undo a change. [configuration_order.md](configuration_order.md) has what prevents that.

Each label is its own document: with one per truck, two operators who set different keys would both succeed, and one change would be lost.

Precedence follows the selector, not the time of the write, so that repeating a command changes no other group's effect. A rollout lies above its group's layer instead of
replacing it, since a rollout to the whole fleet could not replace the fleet's document.

## Stopping

A truck that enters a tunnel during its trial also rolls back, so one failure must not stop 6,000 trucks. But successes arrive within seconds and a rollback only after 30 s, so
a share of the finished trials, a tenth, stops a bad configuration at its first report and tolerates tunnels under a good one. The trucks that are online count as well, since a rejection precedes every success. Each server counts the reports that it has, which
needs no messages, and with many servers errs towards stopping. The stop is written with the lowest possible version, so it never replaces the operator's next order.

A stopped rollout is withdrawn from all its trucks. Leaving it on those that had applied it would need a record of them.

## Requests to many trucks

The client first sent one request for each truck, on 32 connections. Nearly each rewrote a document file on three servers, so 1,200 trucks took 1.0 s on 8 idle cores and 4.1 s on a busy machine.
A batch is one write, of at most 256 files: 0.34 to 0.71 s on the idle cores. Its query names each truck in `access.log`, and each truck has its own result. A request is not idempotent, so a
batch that misses the peers' timeout cannot be repeated in parts, as labels are; a first batch of 32 measures the disks instead.

## The status of a whole fleet

120,000 trucks are 140 MB of JSON. On 8 idle cores at `-O1`, `fleet status` took 9.1 to 10.8 s, of which the client parsed and formatted for 7.2 to 8.6 s between its requests. The cursor now
precedes the trucks, so the client asks for the next page at once and parses up to eight in parallel. The servers exchange each truck as they store it, and decode equal bytes once; before, a truck was decoded five times
and encoded twice. Together: 2.0 to 2.2 s in six runs, while the servers also refilled listings. That is just above the target of 2 s. The gain of each change alone, and `-O2`, were not measured.

What remained was the chain of pages, each of which needs its predecessor's cursor, and 5 s of the client's CPU in nlohmann::json. At `-O2` on 8 reserved vCPUs of a host with a load average of
100 to 400, three runs each:

| Step | Seconds | Client CPU seconds |
|---|---|---|
| Before | 2.8 to 3.5 | 5.2 |
| The client parses with RapidJSON (alternating with the row above) | 2.3 to 2.7 | 1.4 |
| The first page names cursors that split the rest, six connections read those ranges, and the admin workers decode the trucks | 1.1 to 1.4; 0.89 to 0.95 in another series | 1.5 |

The parser alone gained little, since no stage of the chain took over a third of a page's time. A prefetch in the server, as `list` has, would have hidden only the peers' answer, and needs state. The
split needs none: a server's own trucks are a sample of the fleet's, and a wrong split costs only time. Decoding on the ingest thread would then have been the limit, at 0.45 s, and delayed commits; that
move was not measured alone. The console reads the same ranges. Its own shortcut had looked for the cursor after the trucks, and so parsed each page twice.

## Why a truck is behind

The agent derives `blocked_by` from its own status, and the server adds `offline`. Only the lasting causes send a report at once: `no_link`, `server` and `file_error` change with each
attempt, and would spend a metered link's budget.

A paused truck's request still said `uploading`, which in the API only means that matching files wait. Options:

| Option | Result |
|---|---|
| A new value of `state` | `request --wait` of 0.2.1, and programs written like it, take any other value for the end |
| The cause in the request's document | Each change of a cause would be a replicated write for each open request, and `offline` comes from no report |
| The server joins the reports to each answer | A silent peer would delay every poll by 2 s, while the request itself needs only a majority |
| **The clients join them** | Chosen. `/v1/trucks` takes up to 2,000 names, so a page of requests costs one more query |

`no_unmetered_link` is left out, since a requested file may use any link.

## Scale

Every write rewrites the files of the buckets that it touches, so 200 trucks cost as much as 3,000: labelling 120,000 trucks took 0.6 s for each batch of 200, and 65 s in all with batches
of 1,200. One such batch then missed the peers' timeout of 2 s on a busy disk, so the client quarters its batch after a temporary failure.

Documents were refused at 96,000 trucks only by their limit, which is now 2 GiB. With three of 700 bytes for each of 250,000 trucks, a server takes 1.4 GB, an order 0.2 s, and an empty
server 91 s to catch up. Each change then rewrites a file of 2 MB; that was not measured under a fleet's rate of request progress.
