# A manifest in cold storage kept an intact server unready

**Found by.** Independent test of operations. A regression since 0.2.0.

**How it showed.** A lifecycle rule had moved old manifests to cold storage. A single server that was upgraded from 0.1.1 never became
ready, and neither did a rebooted cluster.

**Cause.** Any unreadable manifest failed the pass, also where the pass reads old manifests only as a precaution.

**Fix.** A cold manifest is skipped if it is of release 0.1 and only compared, if it precedes the disk's last manifest, or if a member
with a verified disk reads it. An empty disk or a possible backup still waits for the others, and `haul status` names them.

**Cost.** A backup from release 0.1, or a cluster's return to old hosts, is not noticed if every later manifest is cold.

**Test.** `RebuildTest.OnlyARequiredManifestIsAwaitedFromColdStorage`.
