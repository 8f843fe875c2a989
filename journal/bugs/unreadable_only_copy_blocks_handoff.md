# A drain waits for an only copy that cannot be read (open)

**Found by** a sweep of 5,000 new seeds, of which only `haul stress cluster --seed 95000099` fails.

**How it shows.** 121 s after the last fault, a drain has not finished. The other three servers report that the leaving server's copy of one
upload gives an I/O error at offset 40,640, and that no other copy has those bytes.

**Cause.** A handoff [gives up on a damaged only copy](damaged_uncommitted_copy_blocks_handoff.md), but waits after a read error, which may
be temporary.

**Not established.** Whether those bytes were committed, and whether the simulation's audit should have replaced that disk. No fix was tried.

**Test.** The seed, as an expected failure in `tests/test_stress.py`.
