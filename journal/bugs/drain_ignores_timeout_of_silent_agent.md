# `drain` outlasts its timeout if the agent does not answer (open)

**Found by** an independent test of the agent's clients.

**How it shows.** While the agent is suspended, `drain --timeout 1s` still runs after 15 s; by the code it waits 50 s. A power-off script
relies on that timeout. `submit --timeout` and `AgentClient` use the same call.

**Cause.** `src/truck/local/agent_socket.cc:39` sets the fixed `kCallTimeout` of 50 s, whatever the caller's deadline.

**Test.** `test_drain_ends_at_its_timeout_if_the_agent_does_not_answer` in `tests/test_drain_results.py`.

**Fix.** A call waits until the deadline, but at least 3 s.
