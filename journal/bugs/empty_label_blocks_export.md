# An empty label stopped a file's export

**Found by** an independent test of the connectors.

**How it showed.** With `--label driver=`, every PUT was denied.

**Cause.** libcurl signed the empty header, but did not send it.

**Fix.** haul's [own signature](label_key_prefix_blocks_export.md) omits it, so the object has no metadata for that label.

**Test.** `S3SignatureTest.*`, `connectors/empty_label_blocks_export.py`.
