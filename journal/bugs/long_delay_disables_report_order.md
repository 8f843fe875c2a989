# One long delay disabled the order of a truck's reports

**Found by** an independent test of [the fix for snapshots](snapshot_rewinds_report_sequence.md), which caused it.

**How it showed.** One report was delayed by 400 s. Afterwards a report that was delayed by seconds replaced a later one, and an applied configuration showed as `pending`.

**Cause.** A delay of over five minutes counted as a return to a snapshot, after which the server orders that boot's reports by their arrival.

**Fix.** [The start of the session](delayed_listing_replaces_later_one.md) identifies a snapshot, and the length of the delay is irrelevant.

**Test.** `TruckRegistryTest.IgnoresADelayedReportButNotARewoundSequence` has a delay of 899 s. The script that showed the bug failed before the fix and passes with it.
