# A reader never noticed a dead listener behind a proxy

**Found by.** Independent test of the clients (`clients/stream_reader_hangs_behind_proxy.py`).

**How it showed.** `read()` stayed blocked after the listener's host lost power.

**Cause.** The proxy answered the opener's keepalives.

**Fix.** The [idle reports](idle_stream_fails_behind_proxy.md) need an answer inside TLS. Without one the connection stalls, and
the timeout runs.

**Cost.** As there. The failure comes up to one idle interval after `progress_timeout`.

**Test.** `StreamTest.AnIdleReaderBehindAProxyNoticesThatItsPeerIsGone`. It fails without the fix.
