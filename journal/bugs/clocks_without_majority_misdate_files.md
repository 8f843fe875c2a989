# Without a majority of correct clocks, files get a wrong date

**Found by** code review of [the fix for a slow clock](slow_clock_with_one_peer_backdates_file.md).

**Most known clocks are slow**, or a single server's is, and [no server sees their correction](clock_step_ages_new_files.md), since all reboot with it: `erase` by age removes the file early.
Servers of release 0.2.0 report no clock, and so count as unknown.

No rule on the servers can fix this. Servers that run 25 hours behind and reboot with correct clocks read the same times as correct
servers that were off for 25 hours, whose file must be erased. Only a truck's clock differs between the two runs. Taking the later of it
and the servers' would let every truck with a fast clock, or with a stolen key, exempt its files from erasure on a healthy single server.

A stored date that is later than the clock proves only that one of two boots was wrong. Correct, slow and correct boots read the same times as a fast
boot and two correct ones with a pause between them. Assuming the first would postpone the erasure of a healthy boot's files by the whole error of an earlier one, so it was not built.

**One of only two known clocks is fast:** the file is dated ahead, and `erase` keeps it until then.
Neither server may have heard a third clock since its start. The two read the same times whether one is fast or the other slow, so any rule is wrong in one of
those runs. haul errs towards keeping data; `erase` without a time, or `remove`, deletes such a file.

**Fixed in 0.3** by [proven age](../proven-age.md): a backdated file is kept, since downtime adds no age, and a postdated one is erased at twice the limit.
The displayed date stays wrong, which `docs/guarantees.md` states. `tests/test_erasure_by_age.py` has both cases.
