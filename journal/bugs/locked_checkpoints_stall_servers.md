# Locked checkpoints stalled the servers

**Found by** an independent test of the history.

**How it showed.** Under a default retention, replaced checkpoints accumulate. With one year's, a `send` took 19 to 43 s during a pass.

**Cause.** Each pass compared all pairs on the ingest thread, and kept every checkpoint in memory.

**Fix.** A checkpoint is compared only with the later ones that are not replaced, since whatever replaces one also repeats its claims. They are read from the newest, 32 at a time,
and a replaced one keeps only its number. With 2,190, the slowest `send` took 0.3 s.

**Rejected.** Stopping once every partition is covered ignores the cursors. Each pass still tries to delete each replaced one, since its lock may have expired.

**Test.** `CatalogTest.KeepsNoClaimsOfReplacedCheckpointsInMemory`, and the script of this name.
