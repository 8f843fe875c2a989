# A wider negation deletes files that release 0.3.0 ignored

**Found by** an independent test of the ignore patterns. An agent has `ignore = ["*", "!*.mp4"]` and an expendable `on_request` rule for `*.mp4` with a `max_age`. Release 0.3.0 leaves `incidents/crash.mp4` alone.
After the upgrade, with the same configuration, the agent deletes it unsaved. So it does with a name whose accent has another encoding than the negation's.

**Cause.** `IgnoreList::is_ignored()` now enters subdirectories and composes accents. Unlike `RuleSet::find_rule()`, it does not keep a file that only the wider match selects from becoming expendable.

**Tests.** `tests/test_ignore_list_upgrade.py`.

**Fix.** The space reclaimer skips each file for which `IgnoreList::is_newly_selected()` holds: a bytewise match of the list, as in 0.3.0, ignores it or a parent. It is still uploaded or requested.
`IgnoreListTest.IdentifiesTheSelectedFilesThatRelease030Ignored` has the cases.

**Rejected.** Undoing the wider match: such files would never be uploaded, while `drain` exits with 0.

**Cost.** These files take their space until they are saved. `["*", "!*/", "!*.mp4"]` makes those of subdirectories expendable, as it did in 0.3.0.
