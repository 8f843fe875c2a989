# TLS records and idle memory

## Problem

The budget for an idle connection with three subflows is 16 kB in all. An idle OpenSSL 3.0 connection alone holds 18.6 kB
with `SSL_MODE_RELEASE_BUFFERS`, and 51.9 kB without. OpenSSL 3.0 also has no VAES code, and `SSL_read` copies each record
into its own buffer and out again. Finally, the upload layer needs the bytes of a record that failed authentication, to find
the path that rewrote it, and must still be able to write. OpenSSL sends a fatal alert instead.

## Options

| Option | Idle memory | Built |
|---|---|---|
| Keep the `SSL` object, with released buffers | 18.6 kB, over the whole budget | Only as the kernel peer's benchmark |
| OpenSSL 4.0, which has VAES | 26.3 kB, and not in Debian 12 | No |
| Another TLS library | Not measured | No: libcurl and the peer transport need OpenSSL anyway |
| OpenSSL for the handshake, then only the two traffic secrets and a record layer | 415 bytes | **Chosen** |

The record layer is what kernel TLS also does: framing, a nonce from the sequence number, and key updates. The cipher and the
key derivation are library calls. `interoperation_test.cc` runs it against a plain OpenSSL peer, and `tls_fuzzer` feeds it
arbitrary bytes.

OpenSSL has no call that returns the traffic secrets, so they come from the key log callback. The ticket is the first record
under the server's application key, and OpenSSL writes it, so the server's sequence number starts at 1.

## AES-GCM

GB per CPU-second from `tls_benchmark`, as the median and range of three runs on a shared machine. Each pair of rows ran
alternately; the AVX2 code was forced on the same processor.

| Library | Contiguous | New key for each record | 1,400-byte pieces |
|---|---|---|---|
| OpenSSL 3.0 | 2.2 (1.7-2.2) | 2.2 (1.4-2.4) | 1.8 (1.5-1.9) |
| libipsec-mb, VAES | 10.0 (9.9-10.5) | 8.7 (8.6-9.2) | 9.0 (8.7-12.6) |
| OpenSSL 3.0 | 2.8 (2.7-3.3) | 2.8 (2.4-2.9) | 2.2 (1.8-2.4) |
| libipsec-mb, AVX2 | 3.4 (3.3-4.5) | 3.6 (3.1-3.8) | 3.1 (2.6-4.1) |

At first libipsec-mb was used only with VAES, on the guess that it had no other advantage. Its AVX2 code is also faster.

A session stores a 16-byte key and no expanded schedule, which takes about 1 kB for each direction. Each thread keeps the
schedule of the last key. The second column is the worst case of that choice, and the third is the cost of decrypting
straight from the pieces of the reassembly buffer, without first joining them.

In a real server the data is not in the cache, and decryption is much slower than in this loop: 6 to 7% of the samples of a
saturated core with 400 uploads. The remaining copies are one from the packet ring into the reassembly buffer and one into
the aligned buffer of the disk write, each about 2.5% of the samples. Decrypting into the disk's buffer would save the second,
but a record also holds message headers, and the store packs the data of many uploads into one write. It was not built.

## The queue to the ingest thread

Packet threads pass decrypted data to one ingest thread, by reference, in one batch for each turn of their loop. We suspected
that queue. In the same profile the whole ingest thread, with the store, had 5 to 6% of the samples, and no queue function
reached 0.5%. It was left as it is. The allocator, which serves one buffer for each read, had 7.1% with glibc, 4.5% with
jemalloc and 2.3% with mimalloc (one run each, on a shared machine).
