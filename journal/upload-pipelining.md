# Small files, record sizes and the hashing pass

## Round trips

Most files are small, so a round trip per file decides the goodput. `haul simulate`, with one
mechanism disabled by a temporary patch:

| Case | All | No data before `Opened` | One open upload at a time |
|---|---|---|---|
| 1,000 files of 100 kB over 20, 10 and 50 Mbit/s (one 100 MB file: 10.645 s) | 10.660 s | 10.667 s | 27.68 s |
| One file of 100 kB, new connection, 8 Mbit/s, 55 ms | 0.280 s | 0.338 s | |

Pipelined opens give the throughput, and sending up to 256 KiB before the resume offset is known gives
the latency of a lone file. An upload that was sent before waits for `Opened`, since its start would
probably be a repeat. Opens run only 16 MiB ahead because each reserves disk space on the server.

TLS early data would save another round trip on a resumed connection. It is not used: a replayed
`Open` of a complete file would make an old version the latest one again.

The server's limit of 2,048 small messages per 250 ms turned out to cap one connection at 4,096 files a
second: 10,000 files of 1 kB took 2.44 s (2.43 to 2.56) whatever the load. A completion now refunds its
two messages, and they take 1.49 s (1.19 to 1.72).

## Record size

The server can use a TLS record only when all of it has arrived, and 16 kB take 0.65 s at 0.2 Mbit/s
before any retransmission. Records of 4 KiB everywhere cost 0.8% (11.59 s against 11.49 s for 40 MB
over two modems), so they are used only below 128 KiB/s.

Disabling that rule changed nothing, which showed that it did not work: the first 200 kB are written at
once, on a bandwidth guessed from the initial window. The first 256 KiB now always use small records.
The longest delivery gap at 0.2 Mbit/s fell from 2.12 s to 1.60 s, and at 0.05 Mbit/s from 8.5 s to 4.7 s.

## The hashing pass

An upload's identity includes its SHA-256, so the first byte waits for a pass over the file.

- `haul send` hashed 32 files concurrently, in turns, so the first of 32 files of 80 MB was opened after
  1.17 s (0.88 to 1.70). With two at a time it is opened after 0.19 s (0.16 to 0.24). That costs tiny
  files more thread wake-ups: 157 us of CPU per file against 119 us.
- Block digests would be a second hash of every byte. The pass stores the SHA-256 chaining value at
  each block boundary, which is free; checking a block means hashing it from one value to the next.
- Not built: connecting during the pass. It can save two round trips, and only for a file whose pass takes
  that long, about 100 MB, which a truck needs over a minute to upload.
- Not built: sending before the hash is known. The server would need provisional uploads that no other
  connection can resume, and the pass is about 1% of the upload time at 100 Mbit/s.

Timings in this section are medians and ranges of three alternating runs of
`benchmarks/client_cost.py` on a loaded machine.
