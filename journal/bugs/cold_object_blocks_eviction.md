# A file that was sent again stayed on the servers if its object was cold

**Found by** an independent test of the connectors.

**How it showed.** Three replicas kept the bytes, with `haul_export_failing` at 1.

**Cause.** The check before an eviction must read the object, and only a missing or altered object was written again.

**Fix.** A replica with the bytes replaces a cold object under its tag.

**Rejected.** Recording a loss raises a false alert, and resumes refused removals. Writing again without the tag gets 412.

**Cost.** The object returns to the standard storage class.

**Test.** `ExportTest.ReplacesAColdOrUnreadableObjectFromItsCopy`, `connectors/cold_object_blocks_eviction.py`.
