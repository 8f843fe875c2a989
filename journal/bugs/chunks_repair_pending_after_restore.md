# Repeated reads kept a repair pending

**Found by** `haul stress chunks --seed 60`, `agent --seed 400` and `cluster --seed 700121`, all at b9858b2d: about one seed in 300. One server kept a pending repair for more than 120 s, with
"no copy of upload 'clip-1.mp4' can be read at offset 17259", and the audit stopped there.

**No loss.** A build that did not count that repair ran the same schedules to their ends, and the audits passed. In each, three disks and an object had every byte that the truck had been told of.
The records also knew a larger size, which no disk had and no truck had been told of.

**Cause.** A read asks two replicas for the known size, until the third has shown that nobody has it. A failed attempt for a requested size concludes nothing, since that size may not be synced yet.
Only the following attempt without a size ends the repair as unrepairable. It waited for a backoff that grew to 6.4 s, and each new request, every 2 to 3 s in these seeds, started that wait again.

The first guesses were wrong: neither chunks, `StagingTimeout` nor the restore had a part. Breakpoints in `RepairQueue` showed the requests.

**Fix.** If no source has the bytes of a request, the concluding attempt follows after 50 ms. That is at most one further attempt for each request.

**Test.** `RepeatedRepairTest`, which fails without the fix. The three seeds pass, on other schedules.
