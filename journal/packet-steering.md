# Steering packets to the owning thread

## Problem

A connection belongs to one server thread, but its subflows come from unrelated addresses, so RSS,
`PACKET_FANOUT_HASH` and `SO_REUSEPORT` scatter them. With N threads, a fraction (N-1)/N of the
packets of every joined subflow would reach the wrong one.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Hash in the kernel, forward in user space | A copy and a cross-thread queue for most packets, and a shared flow table to find the owner | Kept only for the rare packets below |
| An eBPF map from flow to thread | `CAP_BPF`, a system call per subflow, and state that forged joins can fill | Not built |
| A port per thread | Joins go to the port of the first subflow unless ADD_ADDR gets through; more firewall rules | Not built |
| Encode the thread in values that the peer returns | None per packet, and no state | Chosen |

A thread generates only keys whose token modulo N is its index, and only initial sequence numbers
whose top six bits are its index. A join's SYN carries the token, and every later segment carries the
acknowledgment number. A classic BPF program, which needs no privilege and serves both
`PACKET_FANOUT_CBPF` and `SO_ATTACH_REUSEPORT_CBPF`, reads one of the two. A middlebox that rewrites
sequence numbers must restore the acknowledgment numbers, so they survive it.

## What it costs

- A new connection derives N keys on average instead of one, each one SHA-256 block, against a TLS
  handshake of hundreds of microseconds.
- The initial sequence number has 26 random bits instead of 32, and a subflow is reset after the
  server has sent 32 MiB on it, before the bits would change. An upload server sends only replies, and
  the client joins again.
- A RST without ACK names no thread, so every thread gets a copy. A UDP aggregate is steered by its
  first datagram, and the receiver forwards the others.
- A program may not loop, so it examines ten TCP options for MP_JOIN; Linux puts five before it. The
  receiving thread forwards what the program misses.

The scaling with the number of threads is on the [performance page](../docs/performance.md#servers).
