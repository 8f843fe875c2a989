# Bulk ranges

## Problem

The packet thread's cost follows messages, not bytes. A slow striped truck sent ranges of 1 KiB, each was decrypted and
parsed on arrival, and each of its connections got a receipt every 100 ms, which the truck then acknowledged. Prototypes
of three changes gained 10% (ranges of 4 KiB), 9% (decrypting when a receipt is due) and 7% (250 ms more between
receipts). They applied to every byte: with a coarser turn grid and later ACKs, the median 20 kB file took 274 ms, not 143.

## Design

The three changes apply only to ranges that the truck marks as *bulk*, and it marks them only while `Progress` says that
the shard has 64 active sessions or more. A range is bulk if it is no copy, its upload has no priority and is not live,
no connection of the pool is failing, and 64 KiB and one second of the upload remain. A truck of 0.2.1 marks nothing.

- A striped bulk range holds 125 ms of its connection's rate, up to 4 KiB. A fixed 4 KiB would take 0.65 s at 50 kbit/s.
- After a bulk range the server reads at its progress timer, or at 16 KiB, which is half of the smallest receive window.
  The `Progress` of that turn waits for the pool's output, or the receipt would be one interval late.
- Receipts are 250 ms apart, as on a single multipath connection, so the stall timeout of 600 ms stays. The prototype
  raised it, and with it every failover. Only the rate horizon and the timeout of the blocking range grow, by 150 ms, and
  the latter not once the transport suspects the carrier.

The server cannot see an `Open` or a file's last range in records that it has not decrypted. So the truck precedes
anything that is not bulk with `EndBulk` in a record of its own, and the server reads the record headers, which are
plaintext. A middlebox that alters a length can only cause an early read, or delay the failure of the record by one
interval. PSH was no alternative, since it also requests ACKs and a proxy does not keep it.

## Gains

`server_capacity.py production --scale 0.5 --moderation-us 50 --probe-rate 10` on an idle machine, with the data on tmpfs,
two variants at once on swapped processors, and 0.50 to 0.55 Gbit/s in each run. The first and last rows ran together, and
so did the middle ones. The peer threads do the same work in all, so the third column removes the machine's drift.

| Variant | Shard cores | Over the peer threads' cores | Process CPU-s/GB | Packets out per MB | 100 kB file, p50 ms |
|---|---|---|---|---|---|
| Before | 0.52, 0.60, 0.49 | 1.49, 1.58, 1.48 | 24.2, 22.7, 21.1 | 434, 425, 443 | 97, 91, 90 |
| Larger ranges | 0.47, 0.47, 0.45 | 1.38, 1.38, 1.36 | 20.8, 19.3, 20.3 | 428, 415, 436 | 90, 90, 91 |
| And deferred reads | 0.45, 0.47, 0.45 | 1.32, 1.34, 1.32 | 20.5, 19.8, 20.5 | 430, 413, 438 | 91, 91, 91 |
| And fewer receipts | 0.42, 0.49, 0.40 | 1.20, 1.26, 1.21 | 24.8, 21.3, 19.4 | 385, 368, 393 | 95, 89, 89 |

The steps take 9%, 3% and 8% off the shards, 18% together. The whole process gained 6% and 8% in two pairs, and lost 2% in
the first, whose disk thread took 0.62 cores against 0.47. Deferred reads gain little after larger ranges, since a receipt
interval of 100 ms then holds one range. Fewer receipts without deferred reads were not measured. The small files' p99
was 313, 215 and 201 ms before, and 280, 234 and 221 ms after; they come from trucks without a bulk upload.

Two series were useless. On a host with a load average of 120, pairs differed by 0.84 to 1.11. Four clusters at once on one
disk and 8 processors each collapsed in every variant, with new handshakes throughout and small files at up to 22 s.

## Costs

600 simulated roads, with the server forced to be busy:

| Variant | Time over the ideal: median, p90, mean | Behind proxies, mean | Longest delivery gap: median, p90 |
|---|---|---|---|
| Before | 1.052, 1.146, 1.072 | 1.099 | 0.44, 0.80 s |
| Larger ranges and deferred reads | 1.049, 1.145, 1.070 | 1.091 | 0.44, 0.79 s |
| And fewer receipts | 1.050, 1.146, 1.071 | 1.089 | 0.47, 0.83 s |

Of 5,000 transport seeds with a busy server, 835 and 4265 broke P2 both before and after. These figures precede the last
change of the congestion controller. An urgent file of a striping truck can wait behind a range of 125 ms in place of 1 KiB.

## What remains

- The stress suite `transport` and `haul simulate` have no busy server; the runs above used a patched build.
- Nine tenths of the outgoing packets remain, mostly ACKs. Without interrupt moderation `sendmmsg` takes 21% of all samples,
  two thirds of that in the interrupt that RPS sends to the generator's processor. Transmission is already batched.
  The prototypes of later ACKs (10%, but slower roads) and of segment trains for GRO (8%, which a bottleneck spreads) stay rejected.
- **The coarser grid** (8 ms, 14%) was not built. On the shards alone it gained 3%, so the gain lies in the ingest, peer and disk
  threads. A loop learns that a peer's message is urgent only by reading it, so a bypass needs a second connection between
  servers. A switch that ends the grid while any small file is open would gain only in the benchmark, since a fleet always has one.
- **The cheap sender** of `haul load` was not built. The generator took 3.9 cores at 0.51 Gbit/s in these runs.
- **Export** hashes the first part of a multipart upload once, where it did twice; that gain was not measured. Later parts
  need both hashes: the target checks only the part's, and only the object's ties the parts to the Seal. The bytes still come
  from the store's reads, not from the ingest's buffers.
