# The store that replaced a deleted one was refused at the next start

**Found by** an independent test of the core, `core/second_restart_refuses_new_directory.py`: a single server whose directory was deleted
saved files again, but after a plain restart refused uploads and `get`.

**Cause.** The marker kept the lost store's id, so that no file is called absent, and never recorded the new one. The next start
therefore took the new store for another server's.

**Fix.** The marker records both. The new store is accepted, and still calls no file absent until the marker is removed.

**Cost.** One appended field in the marker.

**Test.** `test_the_store_that_replaced_a_deleted_one_stays_in_use_after_a_restart`.
