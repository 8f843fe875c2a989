# A rebuild stalls on a root whose segments are deleted

**Found by.** Independent test of replication: a fault record in which four restored servers answered "rebuilding the index" for 93 s, with MinIO.

**How it shows.** A catalog pass has written a truck's root and deleted the replaced segments, but no checkpoint yet. All disks are then lost or restored.
The manifests have 300 removals of that truck. The rebuild lists the truck's roots over 5,000 times instead of never. On a store that answers 200
listings a second it had not ended after 100 s, and every truck's uploads and queries wait for it. With the checkpoint's own root it takes seconds.

**Cause.** `CheckpointPass::collect_garbage` deletes segments before the checkpoint is written, so the rebuild restores a root without segments. Each
manifest entry with a pending intent makes each replica look the version up (`ReplicaService::handle_request`). Each lookup fails, and calls
`find_latest_root`, whose result is neither shared nor kept (`RootSearch::handle_failure`). The commits exceed their 5 s, and one failure repeats the
whole page of manifests.

**Test.** `test_rebuild_does_not_list_the_roots_for_each_removal` bounds the listings, since the stall's duration depends on the store.

**Fix.** An empty disk, or a backup that lacks a checkpoint's root, commits each truck's latest root object before it reads the manifests; see
[rebuild_from_copies.md](../rebuild_from_copies.md). A backup that has every checkpoint's root does not, since it looks like a reboot.
