# A refused read of an old manifest passed for cold storage

**Found by** a review of the exporter's errors.

**How it showed.** After an upgrade, a manifest whose read got almost any 4xx status was skipped, with its records.

**Cause.** `ManifestRestore` took every `kFailed` for cold storage.

**Fix.** It skips the manifest only if HEAD reports cold storage.

**Test.** `UpgradedStreamTest.AManifestThatIsRefusedButNotColdIsAwaited`.
