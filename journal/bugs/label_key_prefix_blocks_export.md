# The labels `camera` and `camera2` stopped a file's export

**Found by** an independent test of the connectors.

**How it showed.** Every PUT got SignatureDoesNotMatch, and the warning blamed `secret_access_key`.

**Cause.** libcurl 7.88 sorts the signed headers by `name:value`, not by name.

**Fix.** haul computes Signature Version 4 itself, when the transfer starts.

**Test.** `S3SignatureTest.*`, `connectors/label_key_prefix_blocks_export.py`.
