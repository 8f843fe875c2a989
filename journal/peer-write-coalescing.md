# Shared writes between peers

## Problem

In [a backlog](where-the-time-goes.md), 12 servers sent 4.3 to 4.9 million messages, about 62 for each file. Their network's cost is per packet, and a peer's packet holds up to 60 kB.
With 11 or 39 peers, a turn of the event loop rarely has two messages for one of them. On one machine with that MTU, 212,000 frames took 432,000 packets: each write had its own ACK.

## Design

`PeerLinks` has a token bucket of socket writes. While it is empty, all links wait for one flush, so the interval grows with the number of peers that are in use.

| Load | Writes a second | Longest wait |
|---|---|---|
| Under 64 active uploads | Unlimited | None |
| More | 1,000 | 32 µs for each upload, at most 16 ms |
| [A backlog](yielding-to-a-backlog.md) | 333 | 30 ms |

- A flush also takes the acknowledgements that would be due before the next one, so the peers' measure of delay keeps its bound of 30 ms.
- From an interval of 8 ms, the receiving sockets clear `TCP_QUICKACK`. A write that more frames follow has `MSG_MORE`.
- The end of a subscription waits for another frame, as the exports' reads already did.

## Rejected

- **The rate limit alone.** One client that waits for each reply exceeds 1,000 writes a second, and would be slowed without sharing a write. Hence the count of uploads.
- **A minimum interval for each link.** It has about the same number of frames, but each has its own wake-up of two threads.
- **Connections that carry both directions,** so that data carries the ACKs. A server's health depends on peers reaching it at its own address.
