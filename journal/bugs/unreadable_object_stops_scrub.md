# One unreadable object stopped the scrub

**Found by** an independent test of the connectors.

**How it showed.** While one object got 500, the loss of another went unnoticed.

**Cause.** Each failed retry postponed the next step to the next retry, which ran first.

**Fix.** A failed retry postpones the pass only if a HEAD of `.haul/cluster-id` fails too.

**Rejected.** Never postponing it lets an outage consume the pass.

**Test.** `connectors/unreadable_object_stops_scrub.py`.
