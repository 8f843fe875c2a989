# An object that the store could not read was never written again

**Found by** an independent test of the connectors.

**How it showed.** MinIO detected bit rot and ended each download early. Sending the file again did not repair the object.

**Cause.** Each failed read was a temporary error, and was repeated without end.

**Fix.** If ten reads fail while HEAD succeeds before and after the last five, a replica with the bytes replaces the object under its tag.
Timeouts and throttling do not count.

**Cost.** A store whose reads alone fail gets intact objects again.

**Test.** `ExportTest.ReplacesAColdOrUnreadableObjectFromItsCopy`, `connectors/corrupt_object_is_never_rewritten.py`.
