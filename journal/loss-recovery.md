# Loss recovery within the 2 s limit

Once P2 was checked on every path, 53 of 20,000 seeds paused too long.

| Change | Result |
|---|---|
| Every echoed timestamp feeds RACK, and a pause of the ACKs is probed with keepalives | Kept: 44 of 20,000. It repairs a flight that a handover or a hole-blocking firewall dropped |
| The first of those probes after 20 ms | Defeated a busy server's delayed ACKs: 8.6 segments per ACK in place of 14. It now waits 50 ms |
| Packet conservation for one round trip after three lost retransmissions | Dropped: 15 against 16 failures in 12,000 seeds, and 2 of 15 selected seeds repaired |
| Merge detection compares a delivery with the lost pair's size, not with the MSS | Kept. After a split, no segment had counted as large: a pause of 6.1 s became 1.5 |
| Retransmit half of the SACKed bytes while the flight exceeds a reduced window (RFC 6937) | Kept only while the stream waits for a copy, whose recovery had paused for 0.35 s. In every recovery, it took 200 roads from 1.059 to 1.058 times the ideal, and a seed with a hole-blocking firewall failed |
| A sender whose writer is blocked waits for it, and does not count as application-limited | Kept. A striped connection had stayed at 0.7 of 8 Mbit/s: 19.9 s became 3.5 |
| Fail a connection whose DATA_ACKs stay below an earlier one | Kept. After a forged DATA_ACK in the TLS handshake, the sender repeated later bytes for ever, and the pool took that for a busy server: 4 of 30 failing seeds |

## Without SACK

One link behind a proxy that offers no SACK, on generated roads. Time over the ideal; with SACK the median is 1.05.

| Recovery | Median | Mean | Bytes sent per byte |
|---|---|---|---|
| No new data; each partial ACK doubles the retransmission | 1.35 | 1.58 | |
| New data, and nothing else | 1.35 | 1.66 | 1.36 |
| Also count the losses: earlier segments less duplicate ACKs | 1.10 | 1.22 | 1.16 |
| **Also pause new data from the fourth hole on** | **1.10** | **1.18** | **1.05** |
| The same, but pause from the first hole on | 1.13 | 1.20 | 1.03 |

Counting gains the most, since a burst is repaired in two round trips. Unlimited new data adds holes faster than one per round
trip: three proxied links took 15.3 s in place of 8.8 s.
