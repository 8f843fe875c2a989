# The manual's rollback ended the later holds

**Found by** an independent test of the restore. After a rollback by the manual, `hold list` printed no hold, and `erase` deleted a held file.

**Cause.** The first step noted the holds and rules, and no step set them again.

**Fix.** [The steps](../../docs/operations.md#backup-and-restore) set them directly after the start. The restored rules run before that, so the first step also downloads
the held versions. Removals now precede the sends, since they deleted a file that had been removed and sent again.

**Test.** None: no program has changed.
