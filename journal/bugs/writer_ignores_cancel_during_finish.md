# UploadWriter ignored cancel() during finish()

**Found by.** Independent test of the clients (`clients/writer_ignores_cancel_during_finish.py`).

**How it showed.** `finish()` succeeded after `cancel()`, and the upload became the latest version.

**Cause.** `cancel()` only marked the source as failed, and the client does not poll a source again once it has its Seal.

**Fix.** `cancel()` also cancels the uploader's running call, which closes the upload on the server.

**Cost.** None. Bytes that were all sent before `cancel()` cannot be recalled, and can still complete.

**Test.** `CInterfaceTest.CancellationEndsAWriterWhoseClientHasTheSeal`. It fails without the fix.
