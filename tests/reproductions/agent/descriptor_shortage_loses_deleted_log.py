"""A6, A11: a followed log survives its deletion, and a failing file is retried.

Steps: the link fails, a followed log grows by 900 kB, and its rotation deletes it. For 2 s the
agent cannot open a descriptor (EMFILE). The link returns.
Expected: the log is saved from the descriptor that the agent holds.
Actual: the agent closes that descriptor, although it promises a "next attempt".
Control: descriptors never run out.
"""
import os
import resource
import time

import harness

harness.add_link()
harness.start_server()
agent = harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
log = open("spool/engine.log", "ab", buffering=0)
content = os.urandom(1_000_000)
log.write(content[:100_000])
harness.require_condition(lambda: harness.get_committed_bytes() == 100_000, "the first commit")
harness.run_shell("ip link set core down")
log.write(content[100_000:])
os.unlink("spool/engine.log")
time.sleep(1.5)
if not harness.IS_CONTROL:
    limits = resource.prlimit(agent.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(agent.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    time.sleep(2)
    resource.prlimit(agent.pid, resource.RLIMIT_NOFILE, limits)
log.close()
harness.run_shell("ip link set core up")
is_saved = harness.wait_until(lambda: harness.is_saved(content), 30)
status = harness.get_agent_status()
harness.exit_with_result(is_saved, f"{harness.get_committed_bytes()} of {len(content)} bytes are "
                                   f"committed; backlog_file_count={status['backlog_file_count']}")
