# The library ignores `priority`

**Found by** an independent test of the clients.

**How it showed.** `UploadClient` and `UploadWriter` sent priority 0.

**Cause.** `FileUploader` never passed it on.

**Fix.** Both calls of `enqueue_upload()` do.

**Test.** `tests/reproductions/clients/library_ignores_priority.py`.
