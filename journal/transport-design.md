# Mappings, fallback and paths in the transport

Linux loses or corrupts data behind several middleboxes. These are the choices that differ from the
obvious implementation, and what showed the need for each. Times are from `haul simulate` at the
`baseline` commit, for two paths whose ideal is 11.4 s.

## Mapping length

| Option | For | Against |
|---|---|---|
| One mapping per segment | A verified segment is usable while its subflow has a hole. No assembly buffer, and one copy. | A middlebox that merges two segments keeps one option, so half of the data has no mapping. |
| Mappings of several segments, repeated in each | A merge leaves at least one copy of the option. | Each byte waits for its whole mapping, and is copied twice. |
| Per segment, then four segments once a mapping is lost | Both. | The first lost mappings must be sent again. |

The third is built. Behind a merging middlebox it takes 11.61 s, against 11.58 s with none. It works
because the receiver acknowledges and discards unmapped bytes instead of resetting, and the sender frees
data only on a DATA_ACK: data that is acknowledged on its subflow but never at the data level is the sign
of a merge.

## Fallback

- A checksum failure never falls back. The RFC's fallback accepts the rewritten bytes. Resetting the
  subflow and avoiding the path takes 15.6 s on the bit-flip workload, since one path is mostly unused.
- An ACK without a DATA_ACK does not fall back at once. A proxy that acknowledges early sends such ACKs,
  and the server's follow within an RTT. Waiting RTT + 100 ms keeps both paths: 11.49 s, where giving up
  the path would take about 17 s.
- A listener never falls back implicitly after it has sent a DATA_ACK. The sender may already be
  reinjecting on the same subflow, and a plain TCP receiver would deliver both copies.

## Rewritten sequence numbers

A middlebox that shifts sequence numbers but not SACK blocks makes every block invalid. Ignoring them
leaves one repair per RTT. The sender instead learns the shift: when a retransmission releases exactly as
many bytes as the lowest foreign block holds, the block's end is the new cumulative ACK. 11.68 s.

## The first handshake

Racing SYNs on all interfaces means that a path that strips options can win the race and make the whole
connection plain TCP. A plain answer therefore waits 1.25 RTT + 30 ms for a multipath one.

That wait had a bug, found later with one dead path and one stripping path at 700 ms: the truck never
connected. The SYN had been repeated at 250 ms, its second SYN/ACK arrived during the wait, found no flow,
and drew a RST that ended the handshake on the server. The waiting handshake now keeps its flow.

The wait also had no limit. Seeds 29128 and 126690 of the random simulation broke the 2 s failover with
it: 7 s after a paused server had inflated the handshake's RTT, and 0.9 s on a 700 ms path that was the
only one left. The other paths' SYNs left at the same moment, so the wait for them is now at most 150 ms.

## Pending joins

A limit on pending joins per connection looks prudent, but anyone who has seen the token can fill it and
lock the truck out. Pending joins live in one table per shard, and the subflow limit is checked only
after the HMAC.

## Steering to shards

A shared table of flows would need a lock or a hop between threads for each packet. Tokens are drawn until
`token % shard_count` is the shard, and the top 6 bits of the server's initial sequence number name it, so
a filter in the kernel can steer any segment by its acknowledgment number. The cost is that a subflow may
send only 32 MiB downstream before those bits would change; the server then resets it.
