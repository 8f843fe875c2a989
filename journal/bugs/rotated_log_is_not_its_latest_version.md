# A log that a power loss returns to its earlier generation ranks below the lost generation (open)

**Found by** `haul stress cluster --seed 7102639` at 456e94a1: P8 with `is_saved=true is_latest=false`. Replay it at that commit.

**Trace,** with each open and Seal printed by `AgentChecker`:

| Time | `engine.log` | Agent |
|---|---|---|
| 8.41 s | Generation A grows to 12,202 bytes | Version A |
| 10.65 s | Truncated in place; generation B grows to 26,870 bytes | A completes at 10.91 s, and version B opens at 10.93 s |
| 10.95 s | A power loss undoes the truncation. The 12,202 bytes of A return, and the writer appends | |
| 12.08 s | A second power loss leaves 19,057 bytes, and the file is rotated | |
| 13.59 s | | The file opens as a new version C with ordinal 12884951040, and B with 12884967424 |
| 16.10 s | | C has completed with 19,057 bytes, and B completes above it with the 13,140 bytes that were captured |
| 20.25 s | Deleted | |

**Cause.** The first guess, that the order is right and the check too strict, was wrong: the last 6,855 bytes of C were written after all of B.
`InstanceTable::get_ordinal()` orders a name's versions by record number. The ordinals imply that the file matched the record of A, which precedes that of B,
and that `reset_record()` made C under that number. That step is inferred from the code, and was not printed.

**Effect.** No byte is lost: C equals the deleted file. Until a later log of that name completes, `get` without `--sha256` returns B. In this seed one had.

**Possible fix.** When a file returns to a record, and a later record of the same inode exists, give the file a new record instead of resetting the old one.

**Test.** None but that seed.
