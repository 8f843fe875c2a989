"""P9, A6, A7: a log that is moved to a path with another rule takes that rule.

Steps: `*.log` is followed and `unmetered_only`, `incidents/*` has priority 9 on any link, and the
only link is metered. The log is rotated once. The next one is moved to incidents/crash.log.
Expected: it completes, at the latest after the 30 s for which it waits for an earlier log.
Actual: its bytes are committed, but it stays incomplete.
Control: there is no earlier log.
"""
import os
import time

import harness

harness.add_link()
harness.start_server()
harness.start_agent("""link.wwan0.metered = true
rule = [{pattern = "incidents/*", priority = 9},
        {pattern = "*.log", follow = true, links = "unmetered_only"}]""")
os.mkdir("spool/incidents")
if not harness.IS_CONTROL:
    harness.append_bytes("spool/engine.log", os.urandom(100_000))
    time.sleep(2)
    os.rename("spool/engine.log", "spool/engine.log.1")
content = harness.append_bytes("spool/engine.log", os.urandom(100_000))
time.sleep(2)
os.rename("spool/engine.log", "spool/incidents/crash.log")
is_saved = harness.wait_until(lambda: harness.is_saved(content), 60, 1)
harness.exit_with_result(is_saved, f"{is_saved=} committed_bytes={harness.get_committed_bytes()}")
