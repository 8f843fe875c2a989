# After an upgrade, the verification requires kept objects that their owner has deleted

**Found by** an independent test of the archive's verification.

**How it shows.** Under 0.2.1, `remove --keep-exported` keeps an object, and its owner deletes it later. After the upgrade, `haul status` warns
that the archive lacks objects, `haul archive verify` exits with 1, and a lost object gives exit code 75 instead of 1, until `--accept-loss`.
An upgrade to 0.3.0 passes.

**Cause.** `RecordVerification::start` requires kept objects while the location is unconfirmed. That is meant for a move, but an upgraded
cluster's location is unconfirmed too.

**Test.** `tests/test_upgrade_with_deleted_kept_object.py`.

**Fix.** An upgrade imports its location as generation 1 of the register, and a move now takes at least 2. Only those generations require kept objects.

**Cost.** A first move that 0.3.0 began is verified as that release did, without them.
