# A truck's quota refused repair and handoff copies

**Found by** an independent test of the core, `core/truck_at_quota_blocks_drain.py`: after `truck_quota` was set below a truck's usage,
`drain` never ended.

**Cause.** The store admitted a repair as it admits an upload. A lowered `max_upload_size`, and the limit on one truck's records, refused
repairs in the same way.

**Fix.** A writer states its purpose, and only the free space limits a repair. Its bytes still count against the truck's later uploads.

**Cost.** A replica can hold more than the quota, up to what another replica admitted.

**Test.** `AdmissionTest.OnlyTheFreeSpaceLimitsARepair`.
