# Replacement servers that start without [export] hide the archive (open)

**Found by.** Independent test of the archive fixes.

**How it showed.** Three empty replacement servers started once without `[export]`. With it, `get` then exits 3 for an exported
file.

**Cause.** They formed a new cluster with a new id, which they keep.

**Why it stays open.** [The fix for a single server](start_without_export_hides_archive.md) does not cover an id that members have
agreed on. No fix was tried.

**Test.** `tests/known_issues/connectors/cluster_without_export_hides_archive.py`.
