"""A8: a log with links = "unmetered_only" and no deadline never uses a metered link.

Steps: `*.log` is followed and unmetered_only. A last rule, `*`, has a deadline of 5 s. The only
link is metered. logrotate rotates engine.log with copytruncate.
Expected: engine.log waits for an unmetered link.
Actual: 5 s later the log is uploaded as engine.log over the metered link.
Control: logrotate renames the log.
"""
import os
import time

import harness

harness.add_link()
harness.start_server()
harness.start_agent("""link.wwan0.metered = true
rule = [{pattern = "*.log", follow = true, links = "unmetered_only"},
        {pattern = "*", links = "unmetered_only", deadline = "5s"}]""")
harness.append_bytes("spool/engine.log", os.urandom(harness.MIB))
time.sleep(3)
harness.run_logrotate(["spool/engine.log"], "create" if harness.IS_CONTROL else "copytruncate")
harness.wait_until(lambda: harness.get_committed_bytes("engine.log") == harness.MIB, 20)
byte_count = harness.get_committed_bytes("engine.log")
harness.exit_with_result(byte_count == 0, f"{byte_count} bytes of engine.log used the metered link")
