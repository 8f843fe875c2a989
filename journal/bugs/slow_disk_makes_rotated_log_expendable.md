# A slow disk made a rotated log expendable

Found by an independent test of the agent, with agent/slow_disk_makes_rotated_log_expendable.py.
It has the cause and the fix of [protected_log_is_deleted_as_expendable](protected_log_is_deleted_as_expendable.md).
The transfer was still unidentified, as in `SpaceTest.CopyOfAProtectedLogStaysWhileItIsUnidentified`.
