# A forward clock step during an upgrade aged the files of 0.2.0

**Found by** an independent test of [the fix for one slow boot](one_slow_boot_blocks_erasure.md), which caused it.

**How it showed.** One of three servers was upgraded from 0.2.0, and all clocks stepped 25 h ahead. After the upgrade, `erase --older-than 1d` removed a file that was an hour old.

**Cause.** 0.2.0 sends no clock, so the upgraded server never had a majority, and applied the step only to its own dates. No other server recorded it.

**Fix.** A voter that answers without a clock counts towards the majority, since it cannot advance the date.

**Cost.** While a peer runs 0.2.0, the correction of an upgraded server's slow boot can keep the earlier files longer by its size, as on a single server.

**Left open then.** The step still ages those files if no upgraded server has reached a majority yet, as directly after a reboot of all. Its readings are those of a slow server that is corrected.
Applying every step of a server's first record was rejected: one new server with a slow clock would postpone erasure in the whole cluster.

**Fixed in 0.3** by [proven age](../proven-age.md): age starts at the upgrade. The test is in `tests/test_erasure_by_age.py`: `test_versions_from_before_an_upgrade_need_trusted_dates`.
