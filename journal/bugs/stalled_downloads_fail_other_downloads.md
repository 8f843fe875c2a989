# Slow clients make other downloads fail

**Found by** an independent test of the memory limit. With `memory = "256MiB"` and 25 clients that do not read their downloads, `get` of 1,000 bytes exits with 75 after 15 s. Release 0.3.0 returns it at once.
With the default limit, 200 clients that read 200 kB/s delayed it by 10 s.

**Cause.** `AdminService::read_block` queues all downloads from disks in one group, in order of arrival. Each slow client keeps its lease for at least `kMaxBlockHoldDuration`, 1 s, and a waiting
request gets no response meanwhile.

**Test.** `tests/test_slow_downloads.py`.

**Fix.** Reads from disks have one group for each holder of a certificate, and files up to 256 KiB have groups of their own. The groups take turns.

**Rejected.** Serving the first block of a download first: new downloads could starve running ones. A shorter hold: each slow client would read its block more often.

**Larger downloads** still waited behind the slow ones of the same holder. A response that has had to free its blocks now waits in a group of slow ones, until it has taken two blocks in time.
Before that, 100 ms without a write suffice to free them, so each new slow client delays the others once, by about 0.1 s. Serving the newest request first was rejected: many fast downloads would
starve the oldest. Tests: `test_stalled_downloads_do_not_fail_a_large_download_with_the_same_certificate` and `ContentStreamTest`.

**What remains.** Below a limit of about 370 MiB only two blocks fit, and slow readers of the disks and of the archive together can hold both for a second at a time.
