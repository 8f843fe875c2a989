# Scheduler, reinjection and mapping length

Partly superseded by [reinjection.md](reinjection.md).

The triggers for reinjection below were [replaced](reinjection.md) in 0.2.

## Problem

A slow path must not delay the stream: not by filling the receive window, not at the end of a file and
not when it fails. Figures are seconds from `haul simulate` at 5b58004, seed 1, with the `adaptive`
controller. Commit 18d64db has the switches (`HAUL_VARIANT=NAME`); 761b62d removes them.

## Throughput against the receive buffer

`asymmetric`: 60 MB over 20 Mbit/s at 30 ms and 10 Mbit/s at 700 ms with 5% loss. The fast path alone
needs 25.4 s, and both 17.7 s. The second figure is 40 MB with the slow path at 150 ms and 0.5% loss,
and the fast one at 20 ms.

| Buffer | Lowest RTT, reinjection off | Lowest RTT, reinjection on | Also penalisation | Default |
|---|---|---|---|---|
| 64 KiB | over 120; 42.8 | 38.6; 18.1 | 38.5; 17.9 | 38.1; 17.3 |
| 256 KiB | over 120; 25.6 | 27.3; 16.6 | 26.4; 16.1 | 25.4; 15.5 |
| 1 MiB | 65.1; 11.9 | 25.3; 11.9 | 25.6; 12.4 | 25.1; 11.9 |
| 2 MiB | 42.6; 11.6 | 24.1; 11.6 | 25.4; 11.6 | 24.0; 11.6 |
| 4 MiB | 28.7; 11.6 | 21.1; 11.6 | 24.1; 11.6 | 21.0; 11.6 |
| 32 MiB | 20.1; 11.6 | 18.8; 11.6 | 18.8; 11.6 | 18.8; 11.6 |

Reinjection is most of the cure. Penalisation halves the slow subflow's flight when the window blocks,
and recovers too slowly at 700 ms. The default predicts arrival times instead: it withholds data that
would block the window (as BLEST does) or arrive after the rest of the stream (as ECF does). With a
large buffer the candidates differ by 0.1 s at most: 18.83 for `lowest_rtt`, `penalty` and `blest`,
18.76 for `ecf` and the default.

The first window test used the slow path's smoothed RTT. That still held the queue of its startup, and
an excluded path takes no new samples, so it stayed excluded: `clean` took 25.3 s at 256 KiB, against
20.6 s for plain lowest RTT. With the one-way delay, and the minimum RTT for an idle path, it takes
21.2 s. At 512 KiB penalisation was still better on `clean` (16.8 against 21.2 s); that is open.

## Each kind of copy by itself

| Removed | `asymmetric` | `fast_path_loss` | `driving` |
|---|---|---|---|
| Nothing | 18.76 | 25.68 | 29.90 |
| Copies on an idle subflow (`no_idle_copy`) | 19.29 | 26.79 | 29.91 |
| Copies of the data that stalls the stream (`no_stall_copy`) | 18.83 | 25.61 | 29.78 |
| Copies of late data (`no_late_copy`) | 18.76 | 25.68 | 29.82 |
| Rationing of copies (`no_deferral`) | 18.76 | 25.67 | 31.84 |

Stall and late copies gain no time to saved. They exist for the 2 s limit on a pause and to bound the
lag of the commit. `baseline` copied each segment at most once, by age; a subflow that resumed cancelled
the copies and kept the marks, and the stream then waited behind its 3 s queue (stress seed 1783).
Triggering on the stream's progress fixed that and cut `asymmetric`'s reinjection from 3.8% to 0.8%.

Wrong guesses:

- Rationing every silent subflow's copies to 1 in 16 is free for one bulk file, but after a real outage
  the head of the stream crawled and a takeover waited more than 2 s. It now applies to volatile links.
- Sending retransmissions twice during a stall doubled the traffic of a 50 kbit/s link, which is always
  "stalled". It now needs 100 kB/s.
- Stall copies skipped SACKed segments, but a SACKed segment whose mapping a middlebox removed blocks
  the stream all the same (stress seed 95406).
- A lost mapping went back to the fastest subflow, which was the one that kept losing mappings.

## Mapping length

| Segments per mapping | `asymmetric` | `lossy` | `lossy`, 512 KiB | `middlebox_none` | `middlebox_merge` |
|---|---|---|---|---|---|
| 1 | 18.76 | 12.69 | 17.53 | 11.50 | over 90 |
| 4 | 18.87 | 12.69 | 16.97 | 11.49 | 11.50 |
| 32 | 19.12 | 12.72 | 18.34 | 11.49 | 11.49 |
| 1, and 4 after a lost mapping (default) | 18.76 | 12.69 | 17.53 | 11.50 | 11.57 |

Head-of-line blocking within a subflow matters less than expected: 4 is as fast as 1. The default keeps
1 because the server then verifies and stores a segment without a reassembly copy.

## Loss recovery without usable SACK

A middlebox that shifts sequence numbers but not SACK blocks caused more fault-suite failures than
any other, once startup overshot the queue. Four causes, found one after another:

1. RACK took a retransmission's ACK as proof that the whole flight was lost: 3.8 MB resent for 2 MB.
2. New data displaced the retransmissions, since duplicate ACKs open the window. Such a recovery now
   sends no new data.
3. The shift was learned from a D-SACK or an equally long block, which marked the hole as received
   for good. A SACKed first segment now discards the shift.
4. Duplicate ACKs grew the startup window, and the burst after recovery overflowed the queue. The first
   guess, that blocks from before the shift was known were missing, changed 9.2% of retransmissions to
   9.0%; this fix changed them to 3.2%, against 3.1% with valid SACK.

Of stress seeds 200000 to 219999, one still pauses for 2.01 s (206479: a takeover by a connection whose
only path has a queue of three packets). Seed 140968 pauses for 2.05 s when a fallen-back connection's
path collapses and the second connection has a path whose RTT has jumped to 7 s.

Of seeds 400000 to 414999, 406290 and 407009 fail. In both, every path is down for over 3 s, only a
700 ms path returns, and nothing is delivered within the 5 s allowed from then on. The upload layer
opens a new connection in that time; the cause was not traced further.
