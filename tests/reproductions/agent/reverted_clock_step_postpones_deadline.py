"""A8: a file uses any link once its age exceeds rule.deadline.

Steps: an `unmetered_only` file with a deadline of 20 s waits, since the only link is metered. The
clock jumps a year ahead for 3 s, and returns. The agent stops, and the deadline passes.
Expected: the next run uploads the file.
Actual: its age restarts at 0 with every run.
Control: the clock does not jump.
"""
import os
import time

import harness

CONFIG = """link.wwan0.metered = true
rule = [{pattern = "*", links = "unmetered_only", deadline = "20s"}]"""

harness.add_link()
harness.start_server()
agent = harness.start_agent(CONFIG, clock_offset_s=0)
harness.require_condition(lambda: harness.get_agent_status().get("control_server"), "a server")
content = harness.append_bytes("spool/clip.mp4", os.urandom(100_000))
time.sleep(2)
if not harness.IS_CONTROL:
    harness.set_clock_offset("agent", 365 * harness.DAY_S)
time.sleep(3)
harness.set_clock_offset("agent", 0)
time.sleep(2)
harness.stop_process(agent)
if harness.is_saved(content):
    raise RuntimeError("clip.mp4 was saved before its deadline")
time.sleep(20)
for _ in range(3):
    agent = harness.start_agent(CONFIG)
    is_saved = harness.wait_until(lambda: harness.is_saved(content), 10)
    harness.stop_process(agent)
harness.exit_with_result(is_saved, f"{is_saved=} after three runs of 10 s past the deadline")
