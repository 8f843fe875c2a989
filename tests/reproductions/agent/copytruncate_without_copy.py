"""A6 (RT1): a followed log survives copytruncate.

Steps: 100 kB of engine.log are committed. While the agent is paused, the log gains 900 kB, and
logrotate copies it to an olddir outside the spool and truncates it.
Expected: the whole log is saved. Actual: its upload stays partial at 100 kB.
Control: the copy stays in the spool.
"""
import os
import signal
from pathlib import Path

import harness

harness.add_link()
harness.start_server()
agent = harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
content = os.urandom(1_000_000)
os.mkdir("rotated")
with open("spool/engine.log", "ab", buffering=0) as log:
    log.write(content[:100_000])
    harness.require_condition(lambda: harness.get_committed_bytes() == 100_000, "the first commit")
    agent.send_signal(signal.SIGSTOP)
    harness.require_condition(
        lambda: all("T (stopped)" in path.read_text()
                    for path in Path(f"/proc/{agent.pid}/task").glob("*/status")), "SIGSTOP")
    log.write(content[100_000:])
    directive = "noolddir" if harness.IS_CONTROL else f"olddir {os.path.abspath('rotated')}"
    harness.run_logrotate(["spool/engine.log"], "copytruncate", directive)
    agent.send_signal(signal.SIGCONT)
    later_content = harness.append_bytes("spool/later.bin", os.urandom(1000))
    harness.require_condition(lambda: harness.is_saved(later_content), "the upload of later.bin")
    is_saved = harness.wait_until(lambda: harness.is_saved(content), 20)
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(is_saved, f"{is_saved=}; {uploads=}")
