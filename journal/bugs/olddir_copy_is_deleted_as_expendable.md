# A protected log's copy in another directory was deleted

Found by an independent review of the agent's fixes, with agent/olddir_copy_is_deleted_as_expendable.py.
It has the cause, the fix and the tests of [overtaken_log_becomes_expendable](overtaken_log_becomes_expendable.md).
