# A prefix in cold storage failed `archive verify`

**Found by** an independent test of the connectors.

**How it showed.** The command exited with 1 and suggested `--accept-loss`, and the scrub raised an alert.

**Cause.** The check of a prefix read its last block, and the scrub guessed cold storage from an error's cause.

**Fix.** HEAD reports cold storage, by the storage class or the archive status. A cold object with an unchanged tag is not read; of a
prefix, only the checksum list is.

**Test.** `connectors/cold_prefix_fails_verification.py`.
