# Slow clients make other downloads fail

**Found by** an independent test of the memory limit. With `memory = "256MiB"` and 25 clients that do not read their downloads, `get` of 1,000 bytes exits with 75 after 15 s. Release 0.3.0 returns it at once.
With the default limit, 200 clients that read 200 kB/s delayed it by 10 s.

**Cause.** `AdminService::read_block` queues all downloads from disks in one group, in order of arrival. Each slow client keeps its lease for at least `kMaxBlockHoldDuration`, 1 s, and a waiting
request gets no response meanwhile.

**Test.** `tests/test_slow_downloads.py`.

**Open.**
