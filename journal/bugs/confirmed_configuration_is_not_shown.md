# A confirmed configuration did not appear in `fleet status` (open)

**Found by.** Independent record of requests under faults: `tests/fault_record/record_history.py` with seed 91306, one server and `--probes`, at 55e9f00.

**How it showed.** Once in eight runs with 691 faults. `fleet configure` exited with 0, and the status did not show that version during 150 s. The server's
clock had just stepped back by 10 minutes, and its disk became read-only 1.3 s after the order.

**Cause.** Not traced. It may be the remainder of [the bug of wrong server clocks](fast_server_clock_restores_old_report.md).

**Test.** None: it has not been repeated, and the seed fixes only the order of the faults.
