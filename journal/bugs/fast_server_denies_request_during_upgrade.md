# A fast server denies a request during an upgrade

**Found by** an independent test of fleet control.

**How it showed.** While one of three servers ran 0.2.0, a server whose clock was 45 days ahead listed no request, and `fleet cancel` exited with 3.

**Cause.** By the code, the 0.2.0 peer gives no time sample, so the server's own clock breaks the tie. Requests are hidden by that time, not by `read_lower_median_ms()`.

**Fix.** In a tie, the earlier clock expires requests. The later one dates them: a request through a slow server had expired when it was confirmed.

**Cost.** While two known clocks are tied, a request stays open longer by their difference, and one that has expired can open again.

**Open.** If both peers run 0.2.0, the server knows only its own clock, like a single server, and reads the same times as a correct one whose
requests have expired. Answering "unavailable" would block `fleet requests` in each upgrade with correct clocks and an expired request.

**Fix.** [Servers upgrade together](../upgrade-together.md), so no server of 0.2.0 is a peer. A tie now [gives "unavailable"](../report-order.md#one-cluster-time).

**Test.** `tests/test_upgrade.py` checks the refusal, and `test_requests_wait_for_a_majority_of_agreeing_clocks` the tie.
