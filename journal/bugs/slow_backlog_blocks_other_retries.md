# One truck's slow backlog stopped the retries of others

**Found by** an independent test of the connectors.

**How it showed.** Beside 3,000 slow events, another truck's event was not repeated for 90 s.

**Cause.** The scan on which retries and takeovers depend waited while a class of the queue was full.

**Fix.** That scan never waits. A second one, which does, refills the queue.

**Failed.** One scan that never waits, as proposed, finds room for only a few thousand records per pass, and its passes are paced. A simulated backlog of 30,000 then took 23 s, against
under 4 s with the refill.

**Cost.** During a backlog the paced scan runs in addition, and needs up to 20,000 record reads a second.

**Test.** `BacklogTest`, and the script of this name.
