# The quota omitted the padding of small commits

**Found by** an independent test of the core, `core/followed_logs_exceed_quota.py`: 660 kB of followed logs took 49 MB under a quota of 4 MiB.

**Cause.** Each commit is padded to 4 KiB, and the quota counted only its bytes.

**Fix.** A record counts its padding, and a copy that has more padding than bytes is charged its padding. A truck's segments therefore take
at most twice its quota, plus the commits in flight. Charging the sum was rejected: a file of the quota's size would be admitted, and then
refused near its end.

**Cost.** Two appended index fields. Slowly followed logs, and files below 2 KiB, reach a quota sooner. Padding from earlier releases stays
uncounted.

**Test.** `AdmissionTest.TheQuotaCountsThePaddingOfSmallCommits`.
