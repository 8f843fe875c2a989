# Fallback as one state machine

## Problem

Against a scripted RFC 8684 peer and Linux, 0.1.1 passed 315 of 349 cases. Four failures gave wrong
bytes or no upload: a DATA_FIN acted before its checksum; an opener fell back without telling a Linux
listener, which repeated its reply; an opener reinjected on the subflow of a Linux listener that had
fallen back; and a listener that had sent a DATA_ACK never fell back, so a path that passes MP_CAPABLE
and strips DSS carried nothing. The last rule was what protected two haul hosts from the third defect.
The state was spread over an enum and three flags in four files.

## Options

| Option | Result |
|---|---|
| Reconnect with plain TCP above the transport | Helps uploads only; a Linux opener still fails. Not tried |
| Fall back on any unmapped data, as Linux does | One merged segment would end multipath, and a confirmed Linux sender repeats bytes. Not tried |
| Never reinject on the only subflow | A merging middlebox then stalls a single path. Not tried |
| The three rules of `mptcp/fallback.h` | Kept |

The receiver's condition changed from "I have sent no DATA_ACK" to "I have received no DSS". The sender
gained the matching proof: a DATA_ACK on a segment whose subflow ACK covers the missing data.

## What the first version missed

- **A Linux opener sends DSS before it is confirmed**, then falls back without an infinite mapping: 32,728
  of 100,000 bytes arrived, and 348 of 349 cases passed. Such segments echo the SYN/ACK's timestamp, which now excuses them.
- **One infinite mapping needs new data.** With TLS and DSS stripped in the uplink only, 35 of 30,000
  seeds failed; in the one examined, the listener had nothing to send. ACKs now carry it for 1 s.
- **A join raced the fallback timer** in 3 of 30,000 plaintext seeds, and a joined connection cannot fall
  back. A listener whose first subflow lacks options refuses joins.
- **Accepting a plain fourth ACK** (section 3.2) let a path that strips DSS join 12 times in 3 s, since each
  replacement cancelled the backoff. A subflow that answers without options is no longer replaced.
- **A failed reader kept acknowledging.** Its released connection lingered and discarded 267 kB, so the
  writer's close succeeded (1 of 20,000 seeds). An unfinished stream now resets.
- **The checksum does not cover flag F** (found by reading). Setting it removes the last byte from the
  mapping, which is invisible if that byte is zero. A DATA_FIN that more payload follows is ignored, and
  three in ten seeded streams are half zeros.
- Naming the upload protocol in the TLS handshake lengthened it, and moved four single-seed timing tests
  past their limits. Uploads name none, which also lets a 0.1 truck read its refusal.

64-bit sequence numbers start at 1 GiB. A full segment then omits its DATA_ACK, so its size is unchanged;
reserving room for both would cost 0.6% of every segment.

## Checks

`haul stress stream` passed 20,000 seeds in each mode. Planted faults, 3,000 seeds each: no checksum fails 46, and an
unverified DATA_FIN 4. Reinjection without the proof fails none, because only Linux falls back that late; a
segment script catches it.

## A repetition without mappings

If DSS is stripped in both directions and a plaintext opener sends only its first segment, a Linux listener
cannot learn of the fallback. It sent a reply 9 times, and haul exited with 0 (a Linux opener: 8 times).
Holding back the request's last byte would tell Linux, at one RTT per connection. MP_FAIL would too, but too
late for a reply that has left. So the opener fails the stream if, after a pause, a segment repeats the start of
the unmapped data, and the peer has acknowledged nothing that reveals the fallback. A peer that really repeats
its first bytes then gets an error too, since nothing distinguishes the two. The same can happen to a listener if
the stripping starts within the first round trip; that case is not detected, and was reasoned, not run.

## A join before the listener has seen DSS

A join rules out fallback. If only the uplink strips DSS, the opener is confirmed and joins while the listener has not yet
noticed, and the plaintext stream then failed explicitly (seeds 8003995, 8029078, 8062820). A plaintext opener now sends a
DATA_ACK as soon as it is confirmed, ahead of any join's third ACK. In seed 804988, a REMOVE_ADDR for the refused join then
counted as proof that options pass; before the first DSS, a signal no longer does.

## One flipped bit in plaintext

In stream seed 30243673, one flipped bit reached the reader, which the checksum always detects. The packets show two. Mapping
77832..82664 arrived in four segments, with 0x91 changed to 0x99 at offset 78149 and 0xe8 to 0xe0 at 82531. Both are low bytes
of their words, so the sum is 0x0779 as sent and as received. An intact copy of 81456..82664 had arrived before, and the reader
got only the first flip. The transport was right and the checker wrong, for the second time (`verifiers.md`, "Half of a word
swap"): the bytes that were read cannot show what was detectable.

The checker now reassembles the mappings from the packets that reached the reader. It tolerates a wrong byte only if that value
arrived in a complete mapping with the sum of the sent bytes. That replaces the sum over a read and the search for a swapped
word, and it covers every wrong byte before a fallback, where those covered only the first. The 300,000 seeds from 30000000
pass, with 879 directions in which it tolerates such bytes. With the checksum's comparison disabled, 8 of the first 500 seeds fail.

Not tried: a receiver could compare overlapping copies while it buffers both. That would catch this seed, but not the same two
flips without a copy.
