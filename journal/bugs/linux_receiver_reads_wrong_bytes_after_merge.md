# A Linux receiver reads wrong bytes behind a middlebox that merges segments (open)

**Found by.** An independent test of the transport.

**How it showed.** `pipe --plaintext` sent to a Linux 7.3 socket over two paths with `merge`. `recv` returned the bytes of
offset 3,416 at offset 2,208, with no error before them. Release 0.2.0 does the same.

**Cause.** Probably the kernel, which counts `MPTcpExtDSSCorruptionReset`. A haul receiver reads the right bytes.

**Test.** `tests/known_issues/clients/linux_receiver_reads_wrong_bytes_after_merge.py`. It may pass on another kernel.
