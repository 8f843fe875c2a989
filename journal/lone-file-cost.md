# The cellular bytes of a lone small file

## Problem

One file of 10 kB cost 20 kB of IP bytes; the target is 15 kB, and curl needs 13.8 kB on one link. The figures below are both
directions of two emulated links (20 Mbit/s, 50 and 70 ms), from the file's creation until 35 s after it was saved, with a TLS ticket and
the control connection. Each cell lists three runs.

| Step | Total | After it was saved |
|---|---|---|
| Before | 20,537; 20,114; 20,774 | 5,091; 5,091; 4,971 |
| **No early keepalives or counter reports while idle** | 18,481; 18,301; 17,849 | 2,025; 2,085; 2,025 |
| And no early receipts below 16 KiB (rejected) | 17,340; 17,069; 17,128 | 2,025 each |

The second row also has a newer congestion controller. Its first capture had nine receipts where the first row's had three, which
explains why the total fell less than the last column.

## Changes

A capture showed two causes that fed each other. Their gains are counted from that capture, not from separate builds.

- **Reports, 0.9 kB.** A report changed the link's byte counters, so another was due 10 s later. Without a backlog, counters and disk
  usage alone now cause no report on the upload connection. The control connection reports them after that has closed.
- **Keepalives, 2.2 kB.** After any data, a subflow is probed after 0.6, 1.2, 2.4 s and so on, to find a dead path while a reply is
  awaited. Each report restarted that series. A pool with an empty queue awaits nothing, and now starts at the full interval.

## Rejected

The server sends a receipt for nearly every one of the first ranges, at 200 bytes each with its ACK. Only proxies and striping need
those, so a pool's only multipath connection got none below 16 KiB. That saved 1 kB, and 100 roads kept their median of 1.055 and p90 of
1.135, but their tail loss rose from 0.70% to 0.81% and `stress transport --seed 113` missed P2 (2 failures in 1,500 seeds against 1),
as did seed 107060804 of `RandomRunTest`.
The cause was not traced. Limiting the rule to uploads whose expected size is that small would leave larger ones alone.

## What remains

| Bytes | Use |
|---|---|
| 11,800 | The ten data segments, at an MTU of 1,280 |
| 2,300 | Receipts, other replies and ACKs |
| 1,200 | The multipath race, the spare handshakes and the join |
| 1,200 | The control connection, with its reports of the backlog's start and end |
| 700 | The two reports on the upload connection |
| 700 | The TLS handshake |
| 640 | Keepalives during the 30 s idle timeout, and the close |

15 kB therefore needs a mode for small queues: one link and no spare until a stall, no early receipts, and no report of a backlog that
ends within seconds. The first of these spends part of the 2 s failover limit. A day of 900 files was not measured again; by the
earlier study's extrapolation its 100 files of 1 MB alone cost 1.09 bytes per byte, so 1.10 also needs fewer header bytes there.

## Second round

Three runs each, from the file's arrival until 35 s after it was saved, with one heartbeat; `agent_cost.py --scenario lone-10kB` repeats the method on
other links. The gains are counted from captures.

| Change | Bytes |
|---|---|
| A backlog of at most 64 KiB is reported only once it is 5 s old | Up to 1,900, in the runs where a report fell into the upload |
| No keepalives on a connection that closes after 30 idle seconds | 360 to 480 |
| The spare handshakes end with the queue, before their SYN/ACKs are repeated | 120 |
| Ranges of 3.5 KiB for a file of at most 16 KiB on one multipath connection: three receipts instead of seven | About 900 on the emulated links |

| | Emulated links of 20 Mbit/s | Two unlimited veth links | Target |
|---|---|---|---|
| 10 kB before, one run, in which no report fell into the upload | 16,104 | 15,565 | |
| 10 kB | 15,564; 15,815; 15,754 | 14,875; 14,890; 14,686 | 15,000 |
| 1 MB, over the builds of this round | 1,084,247; 1,099,844; 1,118,367 | 1,070,846 to 1,071,490 | |
| A day of 900 files, extrapolated as in the study | 1.13 to 1.16 | 1.11 | 1.10 |

The day misses, because of its files of 1 MB. On the emulated links one costs 5.4% in headers, 1.4% in ACKs, 0.9% in receipts and 0.7% in framing, and the
worst run sent 3% twice at its end. 1.10 needs 1.06 there. The options are fewer ACKs to an idle server, and the DSS option on only the first segment of a mapping
(1.4%), which the receiver would now take for a middlebox that strips options. A lone file still pays 460 bytes for a report 10 s after it.
