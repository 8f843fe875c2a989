# `erase --truck` asks for the deletion of an object whose export is running

**Found by** an independent test of erasures. A truck saves a file during the erasure, and the archive throttles its manifest for over 10 s. The command exits with 1, says that the object has no record, and tells
the operator to delete it. The version is listed all the while, and the object later becomes its only copy. A PUT whose replies fail has the same effect.

**Cause.** `erase_recorded_keys()` in `src/admin/client/unrecorded_objects.cc` knows a version's object only by `export_key`, which is empty until the export has ended, and it waits only 10 s.

**Test.** `tests/test_erasure_beside_running_export.py`.

**Fix.** If unrecorded objects remain while the truck has any listed version, the command names no key and exits with 75.

**Rejected.** A longer wait: throttling has no limit. Counting only versions without an `export_key`: a growing log has the key of its previous prefix.

**Cost.** An object that really has no record is named only by an erasure during which the truck saves nothing.
