"""Lines that a rotation has copied to a directory that the agent searches are uploaded.

Steps: while the agent is stopped, logrotate rotates a log twice with `copytruncate` and `olddir`.
Expected: both copies are saved. Actual: only the first one, which has the captured bytes.
Control: the second lines are not rotated.
"""
import os

import harness

harness.add_link()
harness.start_server()
CONFIG = 'rule = [{pattern = "*.log", follow = true, settle_time = "2s"}]'
os.makedirs("spool", exist_ok=True)
with open("spool/engine.log", "ab", buffering=0) as writer:
    writer.write(b"sent\n")
    agent = harness.start_agent(CONFIG)
    harness.require_condition(lambda: harness.get_committed_bytes() > 0, "the first commit")
    harness.stop_process(agent)
    os.mkdir("old")
    directives = ("copytruncate", f"olddir {os.path.abspath('old')}")
    writer.write(b"first copy\n")
    harness.run_logrotate(["spool/engine.log"], *directives)
    writer.write(b"second copy\n")
    if not harness.IS_CONTROL:
        harness.run_logrotate(["spool/engine.log"], *directives)
harness.start_agent(CONFIG)
harness.require_condition(lambda: harness.is_saved(b"sent\nfirst copy\n"), "the first copy")
is_saved = harness.wait_until(lambda: harness.is_saved(b"second copy\n"), 15)
harness.exit_with_result(is_saved, f"{is_saved=}")
