# A member with a webhook refused a target whose loss its peers had accepted

**Found by.** Independent test of [the fix for a move to another service](move_to_other_service_accepts_outdated_copy.md), which introduced it.

**How it showed.** The archive was lost, and two of three servers accepted an empty target with `cluster_id`. The third refused it at every start, and `remove` through it exited 75.

**Cause.** That member required the last manifest that it had written, which recorded a webhook delivery. No record references such a manifest, so the peers' markers ended below it.

**Fix.** A manifest with only such entries does not replace the stored key.

**Cost.** A copy that lacks only those manifests is accepted if the former target is unreadable. A rebuild from it sends their events again.

**Test.** `test_an_accepted_loss_covers_the_manifest_of_an_event`, which failed without the fix.
