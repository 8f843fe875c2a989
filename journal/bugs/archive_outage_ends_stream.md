# A rolling restart during an archive outage ended a stream

**Found by** an independent test of replication under faults, `record/archive_outage_ends_stream.py`: `send -` exited with 75 after 61 s, and the rest of its input was lost.

**Cause.** A new name's first ordinal is low, so any cataloged tombstone of the truck raises `highest_removed_ordinal` above it. Each reopening then needed a lookup in the segments,
although the first Open had made one against the same root.

**Fix.** That lookup already leaves `unsealed_root_number` in the record. It also proves that the root has no tombstone of the record's latest attempt, or of a later one, so a failed lookup
no longer refuses those. No field was added, and records of 0.3.0 have the proof too. The pass that follows each root renews it.

The proof must not cover earlier attempts: an adoption sends it to the other replicas without the tombstones that the lookup has found (`PROOF_SKIPS_EARLIER_ATTEMPTS`).

**Not covered.** An outage that starts between a new root and that pass, or a reopening after the Seal was stored, still waits for the archive. In the latter case no input is left to lose.

**Tests.** `models/cataloged_tombstone.m` and `CatalogedSealTest.AnAttemptBelowATombstoneReopensOnlyIfItWasCheckedAgainstTheRoot`.
