# A denied DELETE passed for a lock

**Found by** a review of the exporter's errors.

**How it showed.** With credentials that may not delete, `archive verify` passed although erased objects remained, and retention and the
checkpoints reported nothing.

**Cause.** Five callers ignored every `kPermissionDenied`.

**Fix.** `classify_refusal()` asks for the object's lock. Without one, the refusal is a failure.

**Cost.** If the purge after a tombstone is denied without a lock, the API answers 500 instead of 403.

**What remains.** In a versioned bucket whose locks the credentials may not read, a refusal still counts as a lock.

**Test.** `ArchiveVerificationTest.DeniedDeletionWithoutALockIsADefect`.
