# The deadline is 61 s, or 66 s, rather than 60 s (no defect)

**Found by.** Review of the promises (RT26).

**How it showed.** By reading `ClientConfig::progress_timeout` and `kDeadlineExtension`, which are unchanged.

**Why it is no defect.** P5 names the outage after which an upload fails, so an outage of 60 s must not fail it. The first commit
after an outage needs a probe, handshakes and a sync. The extra second lets the probe's answer arrive. The further 5 s are granted
once, and only after an authenticated reply, which shows that a path works again. Without one the upload fails at 61 s.

**Test.** The `deadline` case of [the audit](../audit.md).
