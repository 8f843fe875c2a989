# A change of the voters and one lost disk can forget an epoch (open)

**Found by** `models/voters.m` with `OLD_VOTERS=7 FIRST_VOTERS=14`. It was first marked as a limit.

**Cause.** Voters 0 and 1 grant an epoch that voter 2 misses. A handoff ends, and the voters are 1, 2 and 3. Voter 1 loses its disk before the others
have merged from it. All three then recover from each other, and nobody asks server 0, since the map does not name the [previous voters](../voters.md).

Two changes had been checked only without a restart. With one, five voters that shrink to four and then three fail in the same way (152,470 states).
Three that grow to four and then five hold (137,272 states).

**What the product can answer wrongly,** by reading the code:

- An agent with intact state proposes above its own record, and one without state needs two current replicas. Neither is affected.
- An agent whose state is a backup is granted the forgotten epoch again. That is harmless unless a file was committed under it.
- After such a commit, any two current replicas deny the epoch. But one current replica, or two stale ones, may grant. If those have missed the commit, the agent's new
  ordinals can be at or below its earlier ones. `get` then returns an older version of a name as the latest. A tombstone of that epoch that the committing replicas
  lack can also cover a new attempt of the same upload id, whose file the agent has deleted.

So a wrong answer needs a change of the voters, a disk lost during their recovery, restored agent state, and an outage of replicas. The guarantees permit none.

**Why it is not fixed.** Asking all servers that answer only narrows the window. A leaving voter has to count until a majority of the new voters has merged, which needs
the previous set in the map, a report of the merge, and a further phase of the handoff.

**Not checked.** Whether revocations and documents, which use the same voters, can be forgotten in this way.

**Test.** Two lines in `models/checks.txt`, and the expected failure `VoterChangeTest.AnEpochSurvivesTheDrainOfOneHolderAndTheWipeOfTheOther`,
which shows the second grant. No test shows the wrong answer.
