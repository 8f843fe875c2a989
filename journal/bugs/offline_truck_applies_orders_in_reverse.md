# An offline truck applied two configurations in reverse

**Found by:** independent test of fleet control

**How it showed:** fleet/offline_truck_applies_orders_in_reverse.py. `on_request` files were uploaded.

**Cause:** Pending documents were tried singly, in the order of their kinds.

**Fix:** Trials start only once the server has sent all documents, and two pending configurations are tried together. If that
fails, they are tried singly, the older first.

**Rejected and remaining:** Order by version alone is not enough, since the truck never sees the versions that were replaced
meanwhile.

**Cost:** A harmless configuration may be rolled back once together with a harmful one.

**Test:** `SettingsTrialTest.PendingConfigurationsApplyTogether`, `FailureOfAJointTrialIsLeftToItsCause`.
