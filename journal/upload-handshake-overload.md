# Thousands of trucks reconnecting at once

## Problem

`haul load` reset 3,000 busy connections at once. Half of them resumed after more than 5 s and
some never did. On one core, 2,000 new connections never converged, with the TLS thread busy throughout.

Once the server's handshake queue exceeded a second, each truck saw a stalled connection and raced
another, to the same server or the next. There was a guard for a handshake whose bytes were all
acknowledged, but it lasted 5 s, applied to one server at a time, and stopped holding as soon as the
truck wrote its first 256 KiB of data behind its `Finished`.

## Options

`src/upload/overload_test.cc` reproduces it in virtual time: 40 trucks, and one worker that needs
200 ms per handshake step for all servers, so 16 s is ideal.

| Rule | One server | Three servers |
|---|---|---|
| Race after 1 s of silence | 24.2 s, 139 connections | 25 of 40 saved after 60 s, 866 connections |
| No race to any server for 5 s per acknowledged handshake | 24.2 s, 95 | 24.2 s, 95 |
| The same with 10 s | 16.2 s, 70 | 16.2 s, 70 |
| The same with 20 s | 16.2 s, 40 | 16.2 s, 40 |
| 5 s, and the server refuses connections beyond 2 s of queued steps | under 20 s | |

A longer wait is better here, but it is also how long a truck is stuck behind a proxy that
acknowledges for a dead server, or behind an altered handshake. So the truck waits 5 s, and the server
keeps its queue shorter than that: beyond 4,096 queued steps per thread it resets new connections, which
costs it no cryptography. A dead or paused server acknowledges nothing, so failover is unaffected,
except behind a proxy; [server-failover.md](server-failover.md) narrows the rule for plain TCP.

## Idle pools after a power cut of every server (0.2)

With 40 servers, 205,000 connections and a third of the links stripped, an 8 s power cut of every server took the fleet
from 9 Gbit/s to 0.1, and it was still under 2 after two minutes. The servers held 537,000 connections. 0.1.1 had recovered
in 14 s. A pool treats every silence of 600 ms as P2's business: it opens a connection on each link and tries four servers.
97% of these pools had nothing to send, and since the heartbeat every online truck keeps such a pool.

The first guess was that only the generator was at fault, since one of its threads computes the handshakes of 2,000 trucks.
Limiting its connect ramp did cure the start of a run (175 s to 20 s), but 40 idle trucks in virtual time, with a slow server
and no generator, also opened 605 connections and had not connected after 60 s, even with a first form of the rule below.

No byte waits for an idle pool, so it now tries one link and one server at a time, with a randomized backoff from 2 to 30 s,
leaves an acknowledged handshake alone for 30 s, and looks for a link that passes options only after a welcome. A queued file
ends all that at once. A `Stream` is exempt, because the other direction may be waiting.

Four servers and four generators of 6,200 connections on separate machines, killed for 8 s, one run each:

| | Pending handshakes per server, 14 s after the start | Committed rate 30 s after it | Longest gap per generator |
|---|---|---|---|
| Before | 5,360, and the same after 38 s | 0 to 1 Mbit/s | No recovery within the run |
| Backoff, without the last clause | 0 to 4 | 270 to 350 Mbit/s, as offered | 12.6 to 17.9 s |
