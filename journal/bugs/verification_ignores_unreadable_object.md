# `archive verify` neither repairs an unreadable object nor records its loss

**Found by** an independent test of the archive's verification.

**How it shows.** After bit rot in MinIO's `part.1`, HEAD succeeds and each GET ends early. The command exits with 75 after 61 s, and only the
second `--resume` names the object, after 135 s. With `evict = false` the server has an intact copy, but neither the command nor another `send`
writes the object again. With `--accept-loss` it exits with 1 and suggests `--accept-loss`, and `get` still exits with 75. No warning remains.

**Cause.** `RecordVerification::handle_failed_check` only appends a defect.

**Fix.** The verification records such an object as lost if a replica has a copy, which is then written again, or with `--accept-loss`.
The advice to resume keeps that option.

**Test.** `ArchiveVerificationTest.ObjectThatStaysUnreadableIsWrittenAgainFromACopy` and `AcceptedLossIncludesAnObjectThatStaysUnreadable`.
With MinIO a case takes 135 s: overwrite 100 bytes of `part.1` of a 2 MB object, and run the command.

**Open.** Without either, no warning remains after the round. The command exits with 75 after a minute of failing reads, so it needs `--resume` twice.
Sending the file again repairs nothing while `evict = false`.
