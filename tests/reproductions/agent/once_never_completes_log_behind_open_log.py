"""A14, P9, A6: `--once` exits when no finished file is left.

Steps: a process keeps the rotated engine.log.2 open for writing. The next log is closed and
rotated to engine.log.1. `agent --once` runs repeatedly, as from a timer, for 45 s.
Expected: engine.log.1 completes, as it does after 30 s without `--once`.
Actual: each run exits 0 after a few seconds, and the log never completes.
Control: the descriptor is closed.
"""
import os
import time

import harness

harness.add_link()
harness.start_server()
harness.stop_process(harness.start_agent('rule = [{pattern = "*.log", follow = true}]'))


def run_once():
    command = f"nsenter --net=/run/netns/truck {harness.HAUL} agent --once --config agent.toml"
    return harness.start_process(command, "agent").wait(70)


harness.append_bytes("spool/engine.log", os.urandom(100_000))
inherited_file = open("spool/engine.log", "ab")
run_once()
harness.run_logrotate(["spool/engine.log"], "nocreate")
content = harness.append_bytes("spool/engine.log", os.urandom(100_000))
run_once()
harness.run_logrotate(["spool/engine.log"], "nocreate")
if harness.IS_CONTROL:
    inherited_file.close()
exit_codes = []
deadline = time.monotonic() + 45
while not harness.is_saved(content) and time.monotonic() < deadline:
    exit_codes.append(run_once())
is_saved = harness.is_saved(content)
harness.exit_with_result(is_saved, f"{is_saved=} {exit_codes=}")
