# A request by time sends the whole undated backlog over a metered link

**Found by** an independent test of requests. A truck with an unset clock has files that wait for an unmetered link. Any `haul request --since` whose pattern matches selects them all, although the agent saw them
before that time, and sends them over the modem. The manual excludes such files, and release 0.3.0 sent none.

**Cause.** `SpoolInventory::add_writer_state()` sets `latest_write_time_ns` only under an `on_request` rule. Without it, `has_matching_dates()` takes the recording's end as unlimited.

**Test.** `tests/test_request_of_undated_backlog.py`.

**Fix.** The agent records its first observation of an undated file under every rule.

**Rejected.** Trusting the date outside `on_request` rules, as 0.3.0 did: a request for an incident would report no match.

**Cost.** One entry of the state for each waiting file that is dated before 2001.

**Open** for a followed log with such a date, which any `--since` selects (no test). Its generations share a path, by which the observations are stored.
