# The cost of TLS handshakes

## Problem

When 3,000 trucks reconnected at once, the median took 6.7 s on four cores and some never finished. With 2,000 new
connections on one core, the handshake threads used 83% of it and the server never converged. Once the queue was longer than
about a second, clients opened further connections, and the server kept computing for the abandoned ones.

## Cost of one handshake

`tls_benchmark`, server side, per CPU-second; median and range of three runs. The first row ran on a shared machine, and the
other two alternately on an idle one.

| Step | Full | Resumed | Bytes: full, resumed |
|---|---|---|---|
| The host's default key exchange, which was P-384 | 235 (209-245) | 256 (223-271) | 2,228; 1,764 |
| X25519 | 1,054 (941-1,101) | 1,717 (1,679-1,723) | 2,096; 1,632 |
| And a ticket cache on the server | 1,235 (1,217-1,274) | 3,961 (3,873-3,992) | 1,564; 572 |

**Key exchange.** The profile showed generic big-number code, which neither Ed25519 nor X25519 uses. The first guess was that
`perf` had misnamed the symbols of a stripped library. It had not: haul set no list of groups, and this host's OpenSSL
configuration prefers P-384. The list is now part of the product. The signature algorithms followed, after a two-byte
difference between hosts changed the course of every simulation.

**Tickets.** Resumption saved little. An OpenSSL ticket contains the client's certificate, and OpenSSL 3.0 decodes that both
when it writes a ticket and when it reads one, building a decoder each time. No call removes the certificate from a session.
The server now keeps the secret and the peer's identity, and the ticket is a 32-byte key. The price is memory for each
handshake, which is bounded, and one mutex on the handshake threads. Tickets already ended with a restart or a reload.

## Order of the queue

A second flight completes work that is already paid for, so it now runs before any ClientHello. The step of a connection
that has ended is skipped. **The gain of this order was not isolated.** In 3,000 reconnections on two cores
(`server_capacity.py reconnect --truck-mbit 0.2`), nine of twelve runs exceeded the 20 s that the experiment allowed them,
including all six with a plain queue. The two finished runs of the final design had medians of 2.5 and 2.6 s, and 99th
percentiles of 4.4 and 3.5 s. They opened about 4,000 connections for 3,000 trucks.

## Priority of the threads

`handshake_storm.py` on one core. The loss is that of the running uploads while the new trucks connect.

| Core | Handshake threads | Loss | Time to connect |
|---|---|---|---|
| 70% busy; 4,000 trucks | 16, normal priority | 14, 18, 15% | 6.8-8.1 s |
| | 16, nice 10 | 15, 16, 15% | 6.6-7.8 s |
| Saturated; 2,000 trucks | 16, normal priority | 32, 31, 22% | 9.7-14.4 s |
| | 16, nice 10 | 40, 31, 39% | 10.6-13.0 s |
| Saturated; 1,000 trucks | 1, normal priority | 25, 25, 19% | 5.7-6.5 s |
| | **1, nice 10** | 19, 22, 11% | 12.2-17.7 s |

The lower priority first seemed to do nothing, and so did `SCHED_IDLE` on the core that was not saturated. `top` showed why:
`std::thread::hardware_concurrency()` ignores the affinity mask, so a one-core server had 16 handshake threads, which
together outweighed its packet thread. The default is now one for each usable processor.

With that fixed, the priority is a real trade-off: on a saturated core it saves about 6 points of loss and doubles the time to
connect. It stays, because a saturated server should finish its uploads before it admits more, and an idle one gives the
handshakes every cycle anyway. The remaining loss was not profiled. It includes the packets and joins of the new
connections, which do run on the packet thread.
The first two rows used files that all ended during the burst, which may account for some of their loss.

With [admission](admission.md#handshake-storms), the lower priority prolonged an overload, so the threads now run at normal priority.
