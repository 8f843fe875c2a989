# With chunks, a repair stays pending after every disk is restored

**Open, and not traced.** Only with `commit_through_archive`. In one of about 330 seeds of `haul stress chunks` (seed 60, at the commit that adds this file, unless
the schedule has shifted), every disk is restored from a backup. One server then keeps a pending repair for more than 120 s: "no copy of upload 'clip-1.mp4' can be read at
offset 17259". The audit stops there, so it shows neither a loss nor its absence.

No source has those bytes, so the repair should end as unrepairable. Something probably requests it again: `StagingTimeout`, or the quorum reads of the chunks' scrub and deletion.
It has no expected-failure test, since the seed depends on the schedule.

**Also without chunks.** `haul stress agent --seed 400` at 62f778d9 ends with a pending repair, of which no copy can be read at offset 40960. It is not traced either, and may have another cause.
