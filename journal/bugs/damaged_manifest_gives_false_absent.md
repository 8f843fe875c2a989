# A rebuild skipped a damaged manifest

**Found by** an independent test of the connectors, `connectors/damaged_manifest_gives_false_absent.py`.

**How it showed.** `get` exited 3 for its files, and a restart cleared the warning.

**Cause.** Damage only set a message, and the index counted as complete.

**Fix.** The rebuild does not end until each damaged manifest is restored or deleted; the disk stays blank, so a restart changes nothing. A
manifest now holds its entries twice, and is read from either half if that gives the hash in its key.

**Rejected or failed.** Waiting alone stalled 8 of about 460 simulation seeds: a write that was altered in transit, and never acknowledged,
left a damaged manifest. The second copy ended that. Letting `rebuild_index` accept damage: operators set it for other reasons.

**Cost.** Manifests are twice as large. Release 0.2.0 reads them, since concatenated manifests are a manifest. An irreparable one stops a
rebuild until an operator deletes it, even if the scrub has replaced its entries.

**Test.** `DamagedManifestTest.RebuildWaitsUntilTheOperatorRestoresOrDeletesIt`, which replaces
`ReportsADamagedManifestAndRestoresTheOthers`; `RebuildTest.ReadsAManifestWithOneDamagedHalf`.
