"""A8: a followed log's deadline counts from its first observed write (docs/agent.md).

Steps: the only link is metered. A logger creates its log, and writes first after the deadline.
Expected: those bytes wait for 15 s.
Actual: they use the metered link at once.
Control: the log is created just before the write.
"""
import os
import time

import harness

harness.add_link()
harness.start_server()
harness.start_agent("""link.wwan0.metered = true
rule = [{pattern = "*.log", follow = true, links = "unmetered_only", deadline = "15s"}]""")
if not harness.IS_CONTROL:
    log_file = open("spool/engine.log", "ab")
time.sleep(17)
harness.append_bytes("spool/engine.log", os.urandom(harness.MIB))
time.sleep(6)
committed_bytes = harness.get_committed_bytes()
harness.exit_with_result(committed_bytes == 0, f"{committed_bytes=} 6 s after the first write")
