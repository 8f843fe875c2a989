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
