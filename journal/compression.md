# Compression on the wire

Engine logs cost 1.07 link bytes per file byte, and zstd shrinks them more than three times. A range can
be copied to any connection and arrive in any order, so each is a frame of its own.

## Level and range size

`zstd -b -B SIZE` on two CAN recordings (MDF4, from CSS Electronics' api-examples) and a package manager's
text log, on a busy machine. Cells are the ratios at levels 1 / 3 / 6.

| Range | engine-1 | engine-2 | Text |
|---|---|---|---|
| 4 KiB | 2.46 / 2.54 / 2.63 | 2.94 / 3.00 / 3.18 | 7.0 / 7.0 / 7.5 |
| 16 KiB | 3.07 / 3.18 / 3.26 | 3.14 / 3.22 / 3.46 | 8.8 / 8.9 / 9.6 |
| 64 KiB | 3.18 / 3.46 / 3.52 | 3.23 / 3.28 / 3.56 | 10.3 / 10.5 / 11.1 |
| 256 KiB | 3.29 / 3.59 / 3.63 | 3.25 / 3.32 / 3.57 | 11.0 / 11.1 / 12.1 |

The target of 0.35 IP bytes per byte needs a ratio of 3.03, which the scheduler's 1 to 16 KiB would miss.
Level 3 at up to 64 KiB was chosen: level 6 takes three to four times the CPU for 2 to 9%, and 256 KiB would
no longer fit one TLS record.

## Which bytes the scheduler counts

The first protocol draft let receipts count original bytes. A link's measured rate would then jump by the
ratio at each change from a log to video, and with it the range size, the predicted arrival times and the
room behind a proxy. Receipts now count link bytes. The scheduler offers a range of its usual size times
0.8 of the stream's last ratio, and the encoder takes less if the frame would be twice as long as intended.

## When not to compress

| Option | Verdict |
|---|---|
| File extensions | Wrong for containers with mixed content, and for streams |
| A fixed link rate above which it stops | Depends on the truck's CPU |
| Try, and skip a doubling distance after a failure | Chosen: under 20 attempts in 20 MB of random bytes |
| At most half of the thread's time | Chosen, with an injected clock. A metered link lifts the limit |

## Memory at the server

A 256 KiB read of 30-byte frames could expand to gigabytes before the session's limit is next checked.
A limit on the ratio would need padding for zeros. The session instead stops parsing at the limit and keeps
the rest of the plaintext.

## Results

`benchmarks/compression.py`, 50 MB over two links with 55 ms, one run each on a busy machine.

| Content, rate of each link | IP bytes per byte | Time over the uncompressed ideal | CPU-seconds: truck, server |
|---|---|---|---|
| Random, 8 Mbit/s | 1.055 | 1.011 | 2.04, 2.69 |
| engine-1, 8 Mbit/s | 0.315 | 0.310 | 1.39, 1.17 |
| engine-2, 8 Mbit/s | 0.327 | 0.321 | 1.41, 1.17 |
| Text, 8 Mbit/s | 0.105 | 0.111 | 0.51, 0.50 |
| engine-1, 1 Mbit/s | 0.317 | 0.302 | 3.11, 3.48 |
| Random, 400 Mbit/s | 1.092 | 1.69 | 0.56, 0.37 |
| engine-1, 400 Mbit/s | 0.627 | 1.35 | 0.57, 0.67 |

At modem rates compression saves CPU on both sides, because packets cost more than zstd. At 400 Mbit/s the
time limit sends about 40% of the log uncompressed.

## Streams

`send -` and `UploadWriter` keep each byte until it is committed, not merely received, since a server that
dies takes its unsynced bytes with it. 64 MiB cover the commit delay at the rate of depot Wi-Fi.
