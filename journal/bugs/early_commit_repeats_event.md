# A file can have two events after two replicas were down (open)

**Found by** the design of [early commits](../early-commits.md). It was first listed as a limit; a review judged it removable.

**How it shows.** Two replicas complete a file and go down before the truck hears of it. The agent takes a new epoch and completes the file again on the
third replica and an unmerged new one. After the merge, the webhook receives an event for each completion. No byte is lost.

**Cause.** Neither committing replica knows the first completion, and each completed ordinal has its own event.

**Proposed fix.** Nothing is exported before the merge, so the replicas know both completions before they deliver the second event, and could omit it.
They must tell it from a file that was sent again on purpose, which is owed an event, so the attempt has to name the ordinal that it replaces.

**Test.** No expected failure yet. `AgentChecker` compares only the completions that an entry server has reported.
