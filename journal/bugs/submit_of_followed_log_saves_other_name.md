# `submit --wait` confirms a name that no server has

**Found by** an independent test of the agent.

**How it showed.** A submitted followed log was saved under its old name, without its labels.

**Cause.** The move passed for a rotation, and the submission ended for any upload from its path.

**Fix.** The agent refuses a log that it follows. See [the design](../waiter-identities.md).

**Test.** `tests/reproductions/agent/submit_of_followed_log_saves_other_name.py`.
