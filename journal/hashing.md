# CPU per committed byte in the store

## Problem

Twice the kernel peer's efficiency allows 1.76 CPU-s per GB for the whole server. A profile of
`haul serve` showed the store alone at 2.0 with four connections, on a busy machine. Serial SHA-256
costs 0.69 even with the SHA instructions, because each round waits for the one before.

## Options for the hash

One thread, pieces of 256 KiB:

| Implementation | Streams | GB/s |
|---|---|---|
| OpenSSL 3.0, SHA instructions | 1 | 1.45 |
| intel-ipsec-mb, SHA instructions, interleaved | 2 | 2.2 |
| intel-ipsec-mb, AVX2 | 8 | 1.26 |
| intel-ipsec-mb, AVX-512 | 16 | 4.0; 3.2 if the buffers are a power of two apart |

AVX2 loses to the serial code and is not used. The 16 lanes cost the same however many are filled, so
they win from nine streams on, and the two-lane kernel takes the rest.

The library's public interface hashes whole messages only, but an upload arrives over minutes and
resumes from a stored state. ISA-L Crypto has a streaming interface and is not in Debian 12. Writing
the primitive here was ruled out. The store therefore calls two internal functions from the static
archive. That is an undocumented interface, so the build enables it only for version 1.3, a test
compares it with OpenSSL for 0 to 40 streams, and a wrong result could only refuse an upload. Other
builds use OpenSSL.

## Each change by itself

`storage_benchmark` at 4 Gbit/s, CPU-s/GB, three alternating runs at a load average of 85. Each row
undoes one change.

| Variant | 4 uploads | 2,000 uploads |
|---|---|---|
| All changes | 1.09 (1.02-1.16) | 0.73 (0.71-0.84) |
| Serial hash | 1.28 (1.25-1.35) | 1.29 (1.29-1.42) |
| `std::ranges::copy` instead of `std::copy_n` | 1.49 (1.42-1.49) | 1.14 (1.12-1.16) |
| Pieces are due at 1 MiB, and no others join their batch | 1.16 (1.05-1.22) | 0.76 (0.70-0.83) |

**The copy.** The batch buffer's copy cost 0.45, and the guess was cache misses, with plans for
non-temporal stores and for decrypting into aligned blocks. `perf annotate` showed a loop that moved
one byte at a time: g++ 12 does not turn `std::ranges::copy` from constant bytes into `memmove`. The
copy now costs about 0.1, and the plans were dropped. Avoiding it altogether needs block-aligned
plaintext, which the message headers between the payloads prevent.

**Filling the lanes.** A fast upload was committed alone, so nothing could be hashed beside it. A
due piece now takes others of at least a quarter of its size along. With the even load above, that
gain is within the noise. Real connections deliver in bursts, and there the threshold mattered: with
four connections to `haul serve` on one core, 62% of the hash time was serial at 1 MiB and 27% at 4
MiB (one profile each). At 4 MiB only three pieces fitted in a batch, and the third was hashed
alone. The threshold is now 3 MiB, and lanes are reassigned every 64 KiB, so three streams cost as
little per byte as two. The price is about 10 ms more from the last byte to completion at 1 Gbit/s
per upload.

## What is left

With four uploads the hash is 60% of the store's time, and near its floor of 0.44. The rest is the
copy (9%), CRC-32C (4%) and the kernel (19%).
