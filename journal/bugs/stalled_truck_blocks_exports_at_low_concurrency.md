# A stalled truck still blocked the others at `concurrency = 2`

**Found by** an independent test of the connectors, `connectors/stalled_truck_blocks_exports_at_low_concurrency.py`.

**Cause.** Seven eighths of the memory hold one part, and the request that did not fit held back all later ones.

**Fix.** The budget holds two parts if the memory does. A request that one truck's usage alone excludes lets others pass.

**Cost.** At that setting, up to a seventh more memory.

**Test.** `ExportTest.AStalledWriteDelaysNoOtherTruckAtTheLowestConcurrency`.
