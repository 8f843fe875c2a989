# A plaintext stream cannot outlive its path after a fallback (open)

**Found by.** Code review (RT24).

**How it showed.** After a fallback, `pipe --plaintext` exits 75 when its link goes down, although another works.

**Cause.** A TCP connection has one path, and RFC 8684 allows no join after a fallback.

**Why it stays open.** Resuming on a new connection needs a protocol above TCP, which a standard peer lacks. TLS streams have one.

**Test.** `test_plaintext_stream_outlives_its_path_after_a_fallback`.
