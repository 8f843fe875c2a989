"""A15, A5: a rotated log keeps its name if the servers know no attempt that the state lacks.

Steps: while the link is down, engine.log is rotated three times; all four files are closed. The
agent stops, engine.log is idle for its `settle_time`, the link returns, and `agent --once` runs.
Expected: four complete versions of engine.log. Actual: a rotated one is sent twice, completes as
engine.log.N, and leaves an incomplete version of engine.log.
Control: the agent runs without `--once`.
"""
import os
import time

import harness

CONFIG = 'rule = [{pattern = "*.log", follow = true, settle_time = "5s"}]'

harness.run_shell("mount -t tmpfs tmpfs /dev/shm")
harness.add_link()
harness.start_server()
agent = harness.start_agent(CONFIG)
time.sleep(2)
harness.run_shell("ip link set core down")
for generation in range(4):
    if generation > 0:
        harness.run_logrotate(["spool/engine.log"], "create")
    harness.append_bytes("spool/engine.log", os.urandom(10_000 + generation))
    time.sleep(1.5)
harness.stop_process(agent)
harness.run_shell("ip link set core up")
time.sleep(6)
if harness.IS_CONTROL:
    harness.start_agent(CONFIG)
else:
    harness.run_shell(
        f"nsenter --net=/run/netns/truck {harness.HAUL} agent --config agent.toml --once"
        " 2>> agent.output"
    )
harness.require_condition(lambda: not os.listdir("spool"), "an empty spool")
uploads = sorted(
    (upload["name"], upload["committed_offset"], upload["complete"])
    for upload in harness.list_uploads()
)
expected_uploads = [("engine.log", 10_000 + generation, True) for generation in range(4)]
harness.exit_with_result(uploads == expected_uploads, f"{uploads=}")
