# A forward clock step during an upgrade aged the files of 0.2.0 (open)

**Found by** an independent test of [the fix for one slow boot](one_slow_boot_blocks_erasure.md), which caused it.

**How it showed.** One of three servers was upgraded from 0.2.0, and all clocks stepped 25 h ahead. After the upgrade, `erase --older-than 1d` removed a file that was an hour old.

**Cause.** 0.2.0 sends no clock, so the upgraded server never had a majority, and applied the step only to its own dates. No other server recorded it.

**Fix.** A voter that answers without a clock counts towards the majority, since it cannot advance the date.

**Cost.** While a peer runs 0.2.0, the correction of an upgraded server's slow boot can keep the earlier files longer by its size, as on a single server.

**Open.** The step still ages those files if no upgraded server has reached a majority yet, as directly after a reboot of all. Its readings are those of a slow server that is corrected.
Applying every step of a server's first record was rejected: one new server with a slow clock would postpone erasure in the whole cluster.

**Test.** `test_a_forward_step_during_an_upgrade_adds_no_age` failed without the fix. `tests/known_issues/core/step_after_upgrade_erases_files.py` is an expected failure.
