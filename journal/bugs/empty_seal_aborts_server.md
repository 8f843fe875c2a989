# A server aborts when it drops a copy that an empty Seal contradicts

**Found by** `haul stress cluster --seed 7310130` at 19774ade. Release 0.2.1 has the same code.

**How it shows.** Restored agent state reuses the upload id of an empty file for other bytes. A replica that lacks the Seal stores them, and learns of the Seal later.
When it drops them, it aborts with `is_valid_transition`.

**Cause.** `UploadTable::write_record()` applies the Seal before it checks the transition. An empty Seal verifies the dropped copy at once, so the check saw a mismatched copy shrink into a verified one.

**Fix.** The check accepts a drop, whatever the Seal then makes of it.

**Test.** `StoreTest.DropsACopyThatAnEmptySealContradicts`.

With the fix, that seed failed the check of evictions, which looks for an object as large as the freed copy. The freed bytes were uncommitted and contradicted the Seal.
That check is unchanged: the replicas took the bytes only through [a cataloged Seal](reused_id_replaces_cataloged_seal.md).
