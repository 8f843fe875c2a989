# Moving an upload to another connection

Superseded by [striping.md](striping.md).

## Problem

A connection that fell back to plain TCP accepts no join, so the transport cannot keep the 2 s
promise when its path dies. A new connection needs three round trips before its first byte counts,
2.1 s on a 700 ms path. The transport's own signals are also unusable as evidence: a proxy
acknowledges for a dead server, and a DATA_ACK can be forged.

## Design

The server repeats its received stream offset inside TLS (`Progress`). `StallDetector` turns that
into three states. *Suspect* asks existing standby connections to open the uploads, which costs one
small message. *Stalled* opens a new connection, which costs a handshake. Neither closes anything: a
challenger wins only if it is answered while the active connection is still unhealthy. An RTT spike or
a tunnel therefore costs nothing, and the thresholds can be low. No lock is needed, because every copy
of an upload is a prefix of the same bytes.

The budget on plain TCP is 2 s = suspicion + one standby round trip for `Opened` (up to 1 s) + half a
round trip for the data. That leaves under 0.5 s, so `Progress` comes every 100 ms and three missing
advances raise suspicion. Multipath connections repair themselves first and use 250 ms, which
also costs a busy server fewer messages.

## Measurements

`haul simulate`, three seeds each, with one mechanism disabled by a temporary patch.

| Case | With | Without |
|---|---|---|
| Standby: 20 and 10 Mbit/s, both strip options, the first dies at 5 s, 40 MB | 29.12 s, gap 0.45 s | 30.16 s, gap 1.44 s |
| Standby: 4 Mbit/s at 50 ms and at 700 ms, both strip, the first dies, 6 MB | 15.97 s, gap 1.19 s | 19.65 s, gap 4.44 s |
| Forged DATA_ACK check: 1% forged on the 20 Mbit/s path beside a clean 10 Mbit/s path, 20 MB | 16.65 to 16.70 s, gap 1.1 to 1.4 s | unfinished at 120 s, 350 MB sent |
| Avoiding the forging interface, same case | the same | 81 to 113 s, 67 to 99 connections |

Server failure on real processes (`haul cluster up --servers 5`; `haul load` with 200 busy trucks at
1 Mbit/s and 55 ms; one run each on a loaded machine), longest commit gap per truck at p99: 1.06 s
without a fault, 2.04 s after SIGKILL, 1.93 s after SIGSTOP.

## What was wrong at first

- **Only silence was a stall.** A server that is cut off from its replicas still answers. The commit
  timeout of 1.25 s was added for it. It doubles while moving does not help, or a cluster with slow disks
  would also be flooded with handshakes.
- **A forged DATA_ACK only caused a reconnect.** The new connection used the same path and was
  forged again: one random scenario reconnected 32 times and failed beside a clean path. The first
  unconfirmed byte now counts as evidence against the interface that sent it.
- **A multipath connection that replied was trusted for 5 s.** In a random scenario its only
  subflow collapsed in the uplink while a standby on a stripping path sat idle. Not advancing for
  0.75 s now raises suspicion; the 5 s apply only to opening new connections.
- **The first run without standbys exposed a transport bug**, since fixed. While a plain
  SYN/ACK was held in the hope of a multipath one, its duplicate was answered with a RST, so a truck
  whose only working path stripped options and had a long RTT could never connect. Standbys had hidden it,
  since each one races on its own interfaces only.
- **A path could die before the standby on a 700 ms path was ready.** Four random scenarios in
  200,000 missed their bound that way, since the replacement opened only after 1 s + RTT. A connection
  under 3 s old is now stalled as soon as all its subflows are silent. Older ones are not, because every
  RTT spike in the fleet would cost a handshake.
- **That rule alone made a livelock**, in 2 of 12,000 scenarios. Behind an MTU black hole the handshake
  and `Opened` pass, so each challenger won and was replaced in turn before the transport lowered its
  MSS: 65 connections, then failure. Takeovers without a commit now delay the next one, and the rule
  also requires that no reply arrives.

## Stale bytes in the send buffer

Two of 200,000 simulation seeds paused for more than 2 s while sending bytes that the server already had.
In one, a restarted truck had queued its whole speculative 256 KiB on a lossy 700 ms path before the resume
offset arrived. In the other, the loser of a rate comparison had a send buffer sized for a bandwidth that a
proxy's ACKs had inflated, and the winner's path died. A stream cannot take written bytes back, so the
client now limits the unsent backlog to 32 KiB until a connection's first resume offset and during a
comparison. The second gap fell from over 2 s to 0.69 s, and ten example workloads moved by under 3 ms.
