# The durability checker reported the removal of a delayed attempt

**Found by.** A sweep of the cluster simulation, in seed 61002154.

**How it showed.** "server-0 freed 4307 bytes as removed, but no operator ordered that". Two `send`s of one file reserved the
ordinals n and n + 1. The second completed at 1.199 s, and a removal freed it at 1.273 s. The Open of the first arrived at 1.694 s at a
server that had missed the tombstone, and that server freed its copy when it caught up.

**Cause.** The checker dated an attempt by its Open. A second developer replayed the seed with the times of the reservations recorded: the first
`send` had asked for its ordinal before the removal ended, and it was never told an offset. The freed bytes were those of an
earlier, removed attempt. U7 protects only uploads that begin later, so the product was right.

**Fix.** The simulated server records when each reservation is requested. A copy may also be freed if its attempt was requested before
a removal ended and was told nothing. Every other check still dates an attempt by its Open.

**Rejected.** Excusing every ordinal below a removed one would trust the product's order, and hide a later upload that got a low ordinal.

**Test.** None since the seed [draws another run](../simulation-seeds.md). The bug could only return as a false alarm.
