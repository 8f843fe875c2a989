# Plain connections only when they can help

## Problem

In a backlog on 12 servers, 36,000 trucks made about 40,000 TLS handshakes in the first 10 s. About 25,000 were plain connections on links that strip options, which a pool opened for any
file. 58% of the trucks had only small files, and those arrive before a new connection could carry a byte.

## Decision

A plain connection helps in two ways, and `LinkDemand` and `can_defer_link` keep both.

| Purpose | It opens |
|---|---|
| Bandwidth | For 256 KiB in uploads that the server has opened; for a priority; after bytes have waited 500 ms for a slow link |
| The 2 s failover | At once if either link's RTT exceeds 150 ms or is unknown, and for a log or a stream; after 5 s of uploads; otherwise when the other connections fall silent or stall |

A refused join now leaves its RTT, since a stripped link had no other sample. A new pool with a large file connects at once, because waiting for `Opened` would cost it three round trips.

## Options and failures

- **Deferring beside a connection that is still connecting** took the failover past two dead servers behind a proxy to 3.5 s. A plain connection now counts only after `Welcome`.
- **Opening at once for every large file** was on main for a short time, because a memory test needs two connections per truck. On 12 servers, 16,400 handshakes then remained in the first 3 s, most of them
  for trucks that had to wait anyway. The test's stripped link now has an RTT of 160 ms instead.
- **Trusting the lowest RTT for as long as a pool is busy** [broke P2 for a log](bugs/deferred_link_exceeds_failover_limit.md).
- **Deferring while the server is busy** was not built. With 3,000 trucks per server, it always is.

## Results

`backlog_tail.py --trucks 2700 --rates-mbit 180,180,180,180,90,90 --peer-mbit 1500 --queue-ms 2000` makes about 1,300 handshakes for 2,094 trucks with files. It was not run with this change alone.
Most probably belong to admitted large files and to redirections. The first change alone fails the same 7 of 12,000 seeds of `haul stress transport` (from 9100000) as its parent.

**Cost.** If the multipath link dies during a small file, the stripped link needs 3.5 round trips more, at most 0.5 s. A large file on an open pool uses that link one round trip later.

**Not changed.** A move still abandons the bytes in flight. The servers receive 0.9% more payload than the files have in that benchmark, with about 140 redirections.
