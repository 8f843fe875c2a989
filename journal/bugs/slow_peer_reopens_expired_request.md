# A slow peer reopens an expired request during an upgrade

**Found by** an independent test of [the fix for tied clocks](fast_server_denies_request_during_upgrade.md), which caused it.

**How it showed.** One of three servers ran 0.2.0, and another was five days slow. The third listed a request that had expired two days before as `pending`, and the truck uploaded its file.

**Cause.** The two known clocks are tied, and the earlier one expires requests.

**Open.** A correct server with a slow peer reads the same times as a fast server with a correct peer, and no message between servers of 0.2.0 has the present time to break the tie.

**Rejected.** Undoing the fix. A fast server then withholds valid requests and denies their cancellation, which is worse than a late upload of a file that an operator had requested.

**Fix.** [Servers upgrade together](../upgrade-together.md), so no server of 0.2.0 is a peer. A tie now [gives "unavailable"](../report-order.md#one-cluster-time).

**Test.** `tests/test_upgrade.py` checks the refusal, and `test_requests_wait_for_a_majority_of_agreeing_clocks` the tie.
