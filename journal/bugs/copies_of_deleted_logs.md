# The copy of a deleted log was not made, or lost its name, rule or order

**Found by:** independent test of the agent

**How it showed:** After a clean stop, a log whose directory was gone was lost. A log with a Seal was saved under the copy's name, over
a link that its rule forbids. Generations with a common header changed their order. With `ignore = ["*.log.*"]`, the copy stayed unsent.

**Cause:** The copy needed the log's directory, and was then treated like any rotated file: subject to `ignore`, and matched by its
first bytes and its date.

**Fix:** [A backup](killed_agent_loses_deleted_log.md) goes to the nearest existing directory, and continues the record whose number its
name holds. No ignore pattern matches a file that ends in `.N-N-N.deleted`.

**Cost:** None.

**Test:** `test_backups_keep_the_name_and_order_of_logs_whose_directory_is_deleted`.
