# On SeaweedFS, `archive verify` never ended

**Found by** an independent test of the connectors.

**How it showed.** With the directories `logs/` and `logs.old/` and one cataloged removal, the command ran without end.

**Cause.** A listing that was not in byte order was a temporary error.

**Fix.** Only listings below `.haul/`, whose names haul chooses, must be in byte order. The others continue after the last key in the
store's own order.

**Rejected.** Continuation tokens in `KeyPage` change every caller and target, and SeaweedFS's token is that last key anyway.

**Test.** `connectors/seaweedfs_verification_never_ends.py`.
