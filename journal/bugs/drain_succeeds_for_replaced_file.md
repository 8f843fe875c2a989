# `drain` succeeds when a present file is compressed or replaced (open)

**Found by** an independent test of the agent's clients.

**How it shows.** During a drain, `gzip` replaces an unsaved `engine.log.1` by `engine.log.1.gz`, or a rename replaces a file by a newer
one. `drain` exits with 0 at once and prints nothing, although neither file is saved, even while no server answers.

**Cause.** `src/truck/agent/transfer/drain_tracker.cc:106` counts only those inodes of the snapshot that are still queued, so a file that
leaves unsaved counts as saved. A fix that records only the agent's own drops (`max_age`) does not cover this.

**Test.** `test_drain_waits_for_a_file_that_is_compressed_meanwhile` in `tests/test_drain_results.py`.

**Fix.** Such a file is `deleted`. See [the design](../waiter-identities.md).
