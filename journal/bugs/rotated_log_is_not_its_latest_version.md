# A simulated rotated log is deleted although another state of it ranks higher (open)

**Found by** `haul stress cluster --seed 7102639` at 456e94a1: P8 with `is_saved=true is_latest=false`. Replay it at that commit.

**What the trace shows.** One file, updated in place and cut by power losses, became two versions of `engine.log`: 19,057 bytes, and 13,140 under a higher ordinal.
The agent deleted the rotated file with the first content. Both were sealed, and a later log had completed above both, so `get` returned the right file.

**Cause.** Not traced. A power loss may have returned the file to the content of its earlier generation, in which case the order is right and the check too strict.

**Test.** None but that seed.
