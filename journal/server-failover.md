# Commit gaps while a server fails

Partly superseded by [striping.md](striping.md).

## Problem

The [audit](audit.md) recorded commit gaps of 4.9 to 7.9 s with one server destroyed and another paused, and of
up to 7.9 s during a zone's isolation. A truck whose quorum exists should commit again within 3 s at p99.

## Finding the causes

The gaps had appeared only with `--export`, so the first guess was export or the handoff. That was wrong:
the runs with export had other seeds, and the seed selects each truck's servers. Listing every gap above 2.8 s in five
records, with the truck's middlebox and the next event, showed this:

- Every gap above 4 s but one belonged to a truck behind a terminating proxy, and began when `haul send` started. The
  lengths clustered just above 5 s, and one was 15.8 s.
- The remaining one, of 7.0 s, belonged to a truck on plain TCP at 0.6 Mbit/s whose server was isolated but reachable.

All causes were in the truck. Each has a test in `src/upload/server_failover_test.cc`, in virtual time, which gives its gain alone:

| Cause | Change | Before | After |
|---|---|---|---|
| A proxy acknowledges the ClientHello for a dead server. That passed for an [overloaded server's queue](upload-handshake-overload.md), which stops all races for 5 s per such handshake | Only a multipath ACK stops all races. On plain TCP each other server is tried once | 15.4 s with two dead servers | 2.0 s |
| The commit timeout started only when one `Progress` message confirmed 8 KiB, or everything. On plain TCP that needs 0.66 Mbit/s, so a slower truck first sent its whole file | It also starts after one full TLS record since the last commit | 15.8 s at 0.5 Mbit/s | 2.1 s |
| The commit timeout doubled with each move within 60 s, also when the move had helped. Found by reading, not in a record | It resets after 10 s without a slow commit | 5.5 s at the third fault | 1.7 s |

The first version also trusted a plain connection that had received the ServerHello. A sweep over the time of the
server's death showed 5.3 s for a death just after it, so that exception was removed.

## Cost

A truck cannot distinguish a proxy from a path that only strips options, so an overloaded cluster gets more handshakes
from trucks on plain TCP. In `overload_test.cc`, with three servers, all 40 trucks on plain TCP and 16 s as the ideal,
the time rose from 16.2 to 21.4 s with the server's queue bounded to 2 s, as by default. Without that bound, the first version took
53 s against 24 s. Multipath trucks are unaffected.

A sign of life from the server before its handshake step would avoid the cost. Released trucks would have to ignore it,
so it was not built.

## Audit runs

`sudo scripts/run_audit.py --seed N --export`, at a load average of 15 to 35. Each cell has the longest commit gap during any
server's fault, and the p99 over the 398 to 445 pairs of a `haul send` and a fault. Every run passed the audit's checks but that of
seed 5, which is [finding 8](audit.md#findings).

| Seed | 9655c32 | With the first version, 1065b09 | 2e911c6 | 5f04510 |
|---|---|---|---|---|
| 1, without export | | | | 2.90 s, 2.50 s |
| 2 | 3.42 s, 2.69 s | 2.76 s, 2.61 s | 2.83 s, 2.62 s | 2.76 s, 2.62 s |
| 3 | 6.04 s, 5.88 s | 7.28 s, 2.32 s | 2.64 s, 2.26 s | 4.06 s, 2.20 s |
| 4 | 15.77 s, 2.11 s | 3.05 s, 2.76 s | 2.68 s, 2.09 s | 2.38 s, 2.11 s |
| 5 | | | | 2.88 s, 2.23 s |

The p99 hides a stuck truck, which starts few sends, so the longest gap says more. A seed does not fix which server is the busiest,
so its runs may fail different servers.

## What remains

- **A forged ACK of a handshake segment** still passes for a queue, and costs 5 s. The gap of 7.3 s above belonged to a truck behind
  `forge_data_ack`, and its timing fits a forgery in the data and another in the next handshake; the record cannot prove that.
  With that middlebox at 0.3% and two of five servers dead, 17 of 5,000 simulated uploads had a gap above 3 s; six of the seven
  that were traced had this delay. The transport could report that later DATA_ACKs are lower than the forged one. The gap of 4.06 s
  belonged to the same truck, which changed servers twice in it.
- **A process that starts at an isolated but reachable server** needs 2.5 to 3.1 s: two handshakes, the commit timeout of 1.25 s,
  and 0.5 to 0.8 s for the first commit.
