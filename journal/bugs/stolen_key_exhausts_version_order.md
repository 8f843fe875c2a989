# A stolen truck key could exhaust its truck's version order

**Found by** code review (RT13). One Open or reservation could claim the highest epoch, after which no agent of that truck name could
start, even after the key's revocation.

**Cause.** Servers accepted any epoch that fits its 21 bits.

**Fix.** The entry server refuses, temporarily, an epoch above 1,048,575 plus one for each 15 minutes since 2026-01-01 (`check_epoch_limit`).
Whatever a thief takes, the replacement gains one start every 15 minutes from the revocation on, until 2055. The clock orders nothing.
A server whose clock is behind still grants a million starts, and accepts every epoch that its own store has; one whose clock is ahead gives less protection.

**Rejected.**

- A bound on each step above the highest known epoch, with a rate limit. A write needs no current replica, so a wiped or old one would
  refuse a running agent's epoch; and a rate limit needs state that survives restarts and agrees between servers.
- Resetting the order would let old attempts and tombstones outrank new ones.
- The first analysis dismissed any limit by time, because it would refuse an agent that restarts in a loop. With a million free epochs,
  such an agent is slowed after half as many starts as used to stop it for good.

**Cost.** After a million starts, an agent gets one more every 15 minutes. A 0.2.0 entry server checks nothing. A thief can still take the
last of a name's 16,383 steps. That refuses `send` of this name until the agent saves a file under it, and never stops an agent.

**Test.** `EpochLimitTest.NoRequestExhaustsTheEpochsOfATruck`.
