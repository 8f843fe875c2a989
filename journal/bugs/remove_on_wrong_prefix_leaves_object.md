# A member with a mistyped prefix confirmed a removal that deleted nothing

**Found by.** Independent test of the operator's tools.

**How it showed.** `erase` on that member exited 0. The object stayed, and `get` returned the file after a rebuild. Release 0.2.0 does the same.

**Cause.** The member claimed the empty prefix, wrote the tombstone's manifest there, and deleted a missing key successfully.

**Fix.** A server with exported files refuses [a changed location](upload_under_wrong_prefix_hides_archive.md) that lacks its cluster. Its
removals exit 75, and another replica purges them.

Code review found three ways around the refusal, and an independent test of the core the last one too:

- `cluster_id` overrode it everywhere. It now does so only at the location that this disk refused before the key was set.
- A disk of an earlier release has no stored location. The target must now have the cluster's id, or manifests of release 0.1.
- A member with an empty disk had no exports at its start. It now catches up before it claims a target that lacks its cluster.

**Cost.** A deliberate change to an empty archive needs two starts, the second with `cluster_id`. After an upgrade, exports wait for one listing.

**Test.** `test_a_member_with_a_mistyped_prefix_confirms_no_removal`.

**Failed attempt.** In the first version, the refusal suspended the whole cluster if that member had not yet stored a manifest key.

**Second fix.** A typo on one member before the cluster's first export looked like a deliberate change, and each prefix then had the cluster's id
and some manifests. A member now uses an external target only once it has a manifest of the cluster, or the tag of another member. Until then its
removals exit 75, it reports no loss, and the other replicas export. An owner without any tag counts too, since release 0.2.0 writes no tags.

**Rejected.** Comparing the settings between peers: endpoints and mount points may differ, and a rolling move changes the prefix.

**Cost.** A new cluster exports only after two members have reached the archive. Two members with the same typo still pass this check.

**Test.** `test_a_prefix_that_was_mistyped_before_the_first_export_confirms_no_removal`, which failed without the second fix.
