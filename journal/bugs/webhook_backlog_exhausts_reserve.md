# Records of delivered events exhausted the reserve

**Found by.** Independent test of the core (`core/webhook_backlog_exhausts_reserve.py`).

**How it showed.** 3,000 events waited for a webhook while another program filled the disks. When the webhook recovered, all three servers
became read-only, and `remove` exited with 75, also after restarts.

**Cause.** The store listed the merges that free no space, and let every other change of a version with a copy use the whole reserve. The list
lacked notifications and exports. The mark that a record needs no further work had no limit either.

**Fix.** The rule is inverted. Only a tombstone or fence of a version with a copy is unlimited. A merge on which an eviction may depend leaves 5%
of the reserve, and every other one has [the limits of uploads](full_cluster_refuses_removal_after_restart.md). A full disk writes no mark.

**Cost.** While two replicas are full, events beyond the limit are posted again, with the same `id`, and the backlog scan reads more records.

**Test.** `FullClusterTest.EventsExportsAndProcessedMarksLeaveTheReserveForARemoval`.
