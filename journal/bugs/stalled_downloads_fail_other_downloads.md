# Slow clients make other downloads fail

**Found by** an independent test of the memory limit. With `memory = "256MiB"` and 25 clients that do not read their downloads, `get` of 1,000 bytes exits with 75 after 15 s. Release 0.3.0 returns it at once.
With the default limit, 200 clients that read 200 kB/s delayed it by 10 s.

**Cause.** `AdminService::read_block` queues all downloads from disks in one group, in order of arrival. Each slow client keeps its lease for at least `kMaxBlockHoldDuration`, 1 s, and a waiting
request gets no response meanwhile.

**Test.** `tests/test_slow_downloads.py`.

**Fix.** Reads from disks have one group for each holder of a certificate, and files up to 256 KiB have groups of their own. The groups take turns.

**Rejected.** Serving the first block of a download first: new downloads could starve running ones. A shorter hold: each slow client would read its block more often.

**Open.** A larger download still waits behind the slow ones of the same holder or, if it is exported, behind all that read the archive.
