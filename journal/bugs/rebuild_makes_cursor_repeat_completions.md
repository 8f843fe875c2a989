# After a rebuild, a cursor prints completions again

**Found by.** Independent test of replication.

**How it shows.** All disks are lost after a truck's catalog root is written and before the checkpoint that names it. `list --cursor-file` has run
in between. After the rebuild it prints that root's completions a second time, and exits with 0.

**Cause.** The cursor drops the hashes of the completions in a root that it has seen (`CompletionCursor::advance_root`). The rebuild restores the
checkpoint's earlier root, so those records come from manifests and have `root_number` 0, which `add_completion` takes for new
(`admin/client/completion_cursor.cc`).

**Test.** `test_cursor_repeats_nothing_if_a_root_has_no_checkpoint`.

**Fix.** A full rebuild commits each truck's latest root object; see [rebuild_from_copies.md](../rebuild_from_copies.md).
