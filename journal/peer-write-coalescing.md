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

## Result

Six servers and 18,000 files of 1.3 GB on six crowded vCPUs, with peers' links of that MTU; seeds 11 to 13, alternating.

| | Frames, thousands | Packets, thousands | Context switches of the peer threads, thousands | Last truck, s |
|---|---|---|---|---|
| No common flush | 76, 87, 81 | 137, 154, 144 | 64, 83, 73 | 10.0, 12.4, 11.2 |
| With it | 44, 52, 51 | 95, 108, 105 | 36, 50, 49 | 8.7, 14.4, 13.1 |
| With delayed ACKs too | 47, 52, 46 | 91, 98, 89 | 40, 53, 39 | 9.6, 14.4, 10.6 |

The bytes alone need 44,000 packets. The times are within that machine's noise. On 12 separate servers, the peers' outgoing packets fell from about 13,000 to 7,000 a second, in builds that also differed in
their admission. I had expected more of this: the trucks' packets turned out to be nine tenths of all.

A profile of the same load is flat. Copies take 10%, SHA-256 6%, task switches 7% and AES-GCM 4%, so nothing was tuned there. Small files' openings still travel without their data, but now share frames.

## Rejected

- **The rate limit alone.** One client that waits for each reply exceeds 1,000 writes a second, and would be slowed without sharing a write. Hence the count of uploads.
- **A minimum interval for each link.** It has about the same number of frames, but each has its own wake-up of two threads.
- **Connections that carry both directions,** so that data carries the ACKs. A server's health depends on peers reaching it at its own address.
