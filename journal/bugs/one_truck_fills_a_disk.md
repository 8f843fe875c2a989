# Without a quota, one truck could stop all others

**Found by** the developers, who recorded it in the manual: trucks have no default quota.

**Cause.** While nothing is evicted, one truck's files could take all the free space.

**Fix.** Without `truck_quota`, a truck that holds more than half of a disk starts no upload that would leave less than an eighth of it, if
the server knows another truck. A fixed default quota was rejected: it would refuse a single large file, and halve the disk of a single truck.

**Not covered.** One upload may still grow to `max_upload_size`. One truck's records may fill a quarter of a disk; that refuses only its own
new files, and freeing them would need a way to forget tombstones.

**Cost.** Such a truck is refused 12.5% of the disk earlier.

**Test.** `AdmissionTest.OneTruckLeavesSpaceToTheOthersWithoutAQuota`.
