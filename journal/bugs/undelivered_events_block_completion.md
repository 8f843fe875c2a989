# 256 undelivered events block a further completion (open)

**Found by.** Code review (RS28).

**How it showed.** While the webhook fails, the 257th `send` of one unchanged file exits 75.

**Cause.** A version's state keeps each undelivered completion, and has a limit.

**Why it stays open.** The content is already saved, and other files continue. The alternatives are unbounded state or dropped
events; neither was built.

**Test.** `tests/known_issues/recorded_server/undelivered_events_block_completion.py`.
