# Fewer ACKs and receipts from a busy server

## Problem

In `backlog_tail.py` with 2,700 trucks, the servers sent 636,000 ACKs and 214,000 small records for 1.55 million data segments. Half of the segments followed a hole, and each of those drew an ACK at once,
as did the first 16 of each subflow. A connection's first receipts came at each eighth of its bytes.

## Changes

They apply to a busy endpoint with at least 64 connections, so a single truck at a dock is not affected.

- A segment that only extends the last SACK block, beyond its third segment, waits like one in order. New holes, retransmissions and PSH are still answered at once.
- The first segments wait too. Trucks set PSH where their window needs an ACK.
- A busy shard sends an early receipt at each doubling of the bytes.
- A new `OpenCredit` that does not limit its truck waits for the next reply. With 4,000 trucks, the servers' records fell from 276,000 to 244,000 (one run each, in builds that also differed in the trucks' backoff).

| | Before | After |
|---|---|---|
| ACKs; early receipts, in thousands (one run each) | 636; 17 | 557; 7 |
| `--busy-server`: failing seeds of 5,000 of `stress transport` | 6 | 3 |
| The same: 40 arrivals over the ideal, median and worst | 1.012, 1.15 | 1.014, 1.08 |
| The same: the worst of 150 roads | 1.36 | 1.39 |

The last truck took 29.4 and 29.3 s, since those token buckets count bytes. The gain is for a network whose cost is per packet.

Most of the remaining ACKs are for subflows whose segments are over 25 ms apart. Admitting fewer trucks at once removes those, and a longer delay would look like an outage.
