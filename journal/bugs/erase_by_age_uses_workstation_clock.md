# A fast clock of the operator erased new files

**Found by.** Independent test of the operator's tools (`operations/erase_by_age_uses_workstation_clock.py`).

**How it showed.** With the workstation's clock 25 hours ahead, `erase --older-than 1d --yes` erased a file that was saved seconds
earlier, and that the agent had deleted.

**Cause.** The command subtracted the age from its own clock, and compared the result with times from the servers' clocks.

**Fix.** It subtracts the age from the earlier of its own time and the `time` of `/v1/status`, which 0.2.0 also reports. The server's time
alone would only move the fault to that server. `--before` names a time, so it needs no clock.

**Cost.** One status request. A slow clock on either side erases less. The script `core/full_replica_stops_erasure_by_age.py` aged
its files through this bug; it passes with `--before` instead.

**Test.** `test_age_needs_both_clocks` in `tests/test_erasure.py`.
