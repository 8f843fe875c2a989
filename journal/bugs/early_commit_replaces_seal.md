# Restored agent state can replace a Seal that only unreachable replicas have (open)

**Found by** reading, during [the fix for cataloged Seals](reused_id_replaces_cataloged_seal.md).

**How it shows.** Two replicas complete a file, the third misses its Seal, and the two go down. The agent's state is then restored from before the completion, and the file with it, which now has
other bytes after the recorded prefix. The third replica and an unmerged new one complete it under the same id. The later Seal wins the merge, so the earlier content is no longer listed.
By the code, a pair of which one has an old disk and the other missed the Seal does the same, as in 0.2.1.

**Cause.** `select_seal()` assumes that two replicas without a Seal rule out an earlier completion. That needs two current ones, and writes do not wait for those.

**Why it is not fixed.** Such a pair could refuse every id from an agent's state. But each file that is in flight opens in that way after it has taken a new epoch, so it would wait for the outage's end,
or repeat under a new id. A fix needs the agent to say that this process drew the id, and a choice for agents of 0.2.1.

**Test.** The expected failure `SevenServerTest.AnEarlyCommitOfRestoredAgentStateKeepsTheFirstSeal`.
