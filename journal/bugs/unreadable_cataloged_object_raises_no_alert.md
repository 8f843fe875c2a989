# The scrub forgot an unreadable object of a cataloged record

**Found by** an independent test of the connectors.

**How it showed.** `haul_export_failing` returned to 0 after 11 s.

**Cause.** The retry looked for the record only in the index.

**Fix.** It looks in the catalog too.

**Test.** `connectors/unreadable_cataloged_object_raises_no_alert.py`.
