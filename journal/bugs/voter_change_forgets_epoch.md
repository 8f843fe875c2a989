# A change of the voters and one lost disk can forget an epoch

**Found by** `models/voters.m` with `OLD_VOTERS=7 FIRST_VOTERS=14`. It was first marked as a limit.

**Cause.** Voters 0 and 1 grant an epoch that voter 2 misses. A handoff ends, and the voters are 1, 2 and 3. Voter 1 loses its disk before the others
have merged from it. All three then recover from each other, and nobody asks server 0, since the map does not name the [previous voters](../voters.md).

Two changes had been checked only without a restart. With one, five voters that shrink to four and then three fail in the same way (152,470 states).
Three that grow to four and then five hold (137,272 states).

**What the product could answer wrongly,** by reading the code:

- An agent with intact state proposes above its own record, and one without state needs two current replicas. Neither is affected.
- An agent whose state is a backup is granted the forgotten epoch again. That is harmless unless a file was committed under it.
- After such a commit, any two current replicas deny the epoch. But one current replica, or two stale ones, may grant. If those have missed the commit, the agent's new
  ordinals can be at or below its earlier ones. `get` then returns an older version of a name as the latest. A tombstone of that epoch that the committing replicas
  lack can also cover a new attempt of the same upload id, whose file the agent has deleted.

So a wrong answer needs a change of the voters, a disk lost during their recovery, restored agent state, and an outage of replicas. The guarantees permit none.

**Documents** had the same fault, and a second one: a retained voter never fetched again, so five voters that shrank to four and then three could leave an order on one of them. Signed revocation
lists are documents. Both findings are from reading the code; anti-entropy with the drained server usually closed the window within seconds.

**Fix.** The map of a handoff already names both sets, so the change happens there, with no new field or phase:

- An epoch or a document needs a majority of the voters and one of the next voters.
- Each next voter merges from voters that have this map and intersect every majority, and only then reports `finished_epoch`. The handoff waits for a majority of those reports.

The drain of a server that is down adds no down server to the voters, so early commits stay as available as before. A running addition does not: with three servers, one of them dead and
the joining one too, no agent starts until the addition is cancelled.

| Rejected | Why |
|---|---|
| Ask every server that answers | It only narrows the window |
| Keep the previous voters in the map until the new ones have merged | A field, a phase, and a rule for diverged maps and for a server that is removed meanwhile |
| Stop granting just before the handoff ends | Agents could not start while etcd is down in that phase |

A server that is declared lost still changes the voters at once (`HAS_HANDOFF=false`). The two configurations above fail there too, but only once every disk with the write is lost.
No merge can recover it then, and the others cannot know that it existed. `models/checks.txt` requires that violation, as a limit.

**Tests.** `VoterChangeTest`, `DocumentHandoffTest` and `models/voters.m`. It also holds with its defaults, where one of five voters is replaced (194,397 states); `checks.txt` omits that for its time.
