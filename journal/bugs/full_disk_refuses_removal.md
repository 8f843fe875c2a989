# A full disk spent its reserve on refused uploads

**Found by** an independent test of the core, `core/full_disk_refuses_removal.py`: after a few hundred refused `send` commands, `remove`
failed.

**Cause.** Any record could use the reserve, and each `send` records an ordinal. Two more paths lost it: each start, and each scrub of the
index, began a new journal and abandoned the rest of the reserve.

**Fix.** Once half of the reserve is used, the store refuses a merge that can free no space, until a new reserve fits. While it depends on
the reserve it begins no new journal, and a start that finds no space continues the newest one. A reservation that two
replicas refuse for lack of space fails at once.

Refusing only grants was rejected: new attempts, and a replica's catch-up, would still use the reserve up.

**Cost.** A full replica stops catching up after 250 records instead of 500. After space is freed, refusals last up to a second longer.

**Tests.** `FullDiskTest.GrantsLeaveTheReserveForARemoval` and `RestartsAndScrubsLeaveTheReserveForARemoval`.
