# A log that a power loss returns to its earlier generation ranks below the lost generation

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
A second guess blamed the matching of records. In fact the file had a rotated name and all bytes of A, so the agent took it for a `copytruncate` copy of A, whose capture
still existed. A gap record for A, with the cause `truncation`, shows that.

**Effect.** No byte is lost: C equals the deleted file. Until a later log of that name completes, `get` without `--sha256` returns B. In this seed one had.

**Fix.** The last source of a generation is no copy of an earlier one. The file is saved under its rotated name, as any rotated log without a known order.

**Test.** `CaptureScheduleTest.LogWhoseTruncationAPowerLossUndoesIsNoCopyOfItself`. The seed was not replayed with the fix.
