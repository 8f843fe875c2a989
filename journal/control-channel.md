# How orders reach an idle truck

## Problem

An idle agent connected once an hour. A request must reach it in 10 s, or 45 s after a lost NAT mapping, within 1 MB a day.
A heartbeat every 28 s leaves 324 bytes for each.

## The connection

| Option | Result |
|---|---|
| Keep an upload pool open, with transport keepalives | A terminating proxy answers them for a dead server, and every subflow needs its own |
| The same with a heartbeat inside TLS | Not built. The DSS options add about 70 bytes to each, and a pool that is refused or unreachable retries every second, as uploads must |
| A plain TCP connection of its own, on one link | Chosen: 215 bytes for each heartbeat, and 299 on the `udp` network |

It costs a second handshake of about 3 kB at each start. In return no order waits behind file data, and the truck can prefer
Wi-Fi for it whatever its rules say. A lost mapping needs a new handshake instead of a join: a request then arrived after 34.1 s,
against 0.11 s otherwise. Each link has two backoffs, up to 30 s for unanswered SYNs and up to 20 min for failed handshakes, so that a
revoked truck also stays under 1 MB a day. A NAT that forgets mappings in under 28 s would defeat the heartbeat; the interval does not adapt.

Every heartbeat changes the link counts, so "report on change" would report for ever. Counters are ignored in that comparison, and
other changes draw on 50 kB a day, as do listings. With both exhausted, the `udp` network would reach about 1.05 MB.

## Rollback

A configuration is confirmed only by a *new* connection, since the old one says nothing about new servers or a new certificate. A
truck cannot tell a tunnel from a bad configuration. Repeating the trial at once would stop uploads for a minute, so the truck
rolls back after 30 s, reports that, and tries twice more at intervals of 10 min.

`network` and `interfaces` need a new host, so the service restarts inside its process. The layers are merged as TOML and read
once: reading them in turn would compute a default, such as the reserve, from a quota that a later layer replaces.

If the truck's own files invalidate a stored document, the first version dropped the documents in a fixed order, starting with the
certificate. A truck whose original certificate had expired would then never have connected again. The certificate now goes last.

A renewed certificate first lived only in the agent's state. A review showed that `haul send` on that truck then failed at the old
expiry, unalerted, and that a lost state locked the truck out. A confirmed certificate now replaces the file too.

A new state uploaded and deleted files that the fleet's configuration protects, before that arrived. Holding the uploads would
delay every first start by four round trips, or by seconds behind a dead link. Only the deletions wait, so a few files may still be sent.

An exhausted link first fell silent for the month, and no larger quota could reach the truck. It now connects every six hours.

## Requests

The count of matches was first recomputed from the files that were left, so a clip that a recorder deleted vanished from it, and
`request --wait` reported success. The count now never falls. That first gave the opposite error, 1,500 of 1,648 files: after a
kill, saved files were queued for their removal and counted again.

A standing request for `*.mp4` would send a camera's whole output over the modems, so a request covers the files that exist at
its arrival. Comparing dates with the arrival time fails when a clock that booted in 1970 is then set: every file looks newer, and the
request would end with no file. A file is excluded only if its age is also below the request's on the monotonic clock.

The first test of a request behind a backlog saved the clip after the backlog, 16 s late: the queue had the new priority, but the
upload still took its rule's.

## Link counts

Writing the count after each 0.5% or 512 KiB lost that much at each ignition cut. The state now has the count and an allowance,
which a start after a crash counts as used. The allowance follows the rate, from 8 KiB on an idle link to 768 KiB or one and a half
times the bytes between two writes. A cut during an upload therefore overcounts by under 1 MiB at 1 MB/s, where it undercounted by
up to half of that; an overcount cannot cause a bill. Adding the field broke the reader of format 1, which shared the struct; its test caught that.

## Memory

With 100,000 queued files the agent peaked at 72 to 76 MiB on an idle machine once it sent listings. On another machine, 69.4 MiB fell
to 62.6 when the listing stopped copying names, and to 58.2 with two malloc arenas instead of one for each worker thread.

## The first file

`agent --once` took 0.17 s (0.16-0.17) for `small_file`, and `send` 0.14. The agent waited 20 ms for the file's stat to last before it
connected. Reserving the epoch during that wait gives 0.15 s (0.14-0.16); three alternating runs on an idle machine.

## Intervals and budgets

One further connection, on an unmetered link if one works, carries orders and reports, even while uploads are paused.
Its heartbeat keeps the NAT mapping, and notices a lost one; it is sent every 28 s, or every 7 s on an unmetered link that keeps losing it.
A metered link then sends it every 56 s, with an ACK every 9 s (14 s on `udp`). On a metered link, unrequested reports and listings each have
50 kB a day (25 kB on `udp`). An exhausted link carries up to 32 KiB every six hours, to report that and to fetch a larger quota. `--once` opens this connection only with
a new state, a received configuration or an `on_request` rule, or when its clock says that a quota is due to reset.

A request covers the files that exist when it arrives. Received orders are kept in the state, until the truck's name changes. A confirmed certificate replaces
`certificate.pem`; if that fails, the agent uses it but reports it as `rejected`, and retries hourly.

A reload that conflicts with a received configuration is refused. After a start with such a conflict, the agent reports that
configuration as `rejected`, and uploads and deletes nothing until a reload or a new configuration ends it; `--once` fails.

Only a server's time starts a billing month. A link's count is kept by day, so it follows a change of `reset_day`, and it
follows the link's hardware through renames, as its settings do. A metered link's count is stored ahead of its use, so a power
loss adds up to 1 MB or so. It loses bytes only if the link suddenly carries more than 768 KiB within one write of the state.
Packets that the truck's own queueing discipline drops do not count.
