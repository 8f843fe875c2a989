# `cluster remove` accepted the last holder of bytes that two replicas had damaged

**Found by** code review of [the check before a removal](removal_accepts_holder_of_skipped_prefix.md), and reproduced in the simulated cluster.

**How it showed.** The copies of a file on both remaining replicas were damaged, and the leaving server's reads failed for a while. The handoff ended, and the
removal was accepted, although only the removed disk could still supply the bytes.

**Cause.** Two replicas stored the version, so the handoff skipped it without recording a former holder, and no report named the server.

**Fix.** Before it skips such bytes, the receiver commits each departing server as a former holder of the committed size. The removal then needs `--lost` until the
replicas have the bytes or the file is removed. A fork is skipped as before, since its copies are readable.

**Cost.** One commit for each such version. The departing servers are not asked, so a dead one, or one without a copy, needs `--lost` too. While a server of
release 0.2.0 is known, which cannot store the field, [the handoff waits](old_release_disables_removal_check.md).

**Test.** The three tests of `DamagedRemainingCopiesTest`, for a prefix and for a complete file, were seen to fail without the fix.
