"""F3, P9: a requested file gets the highest priority, on any link.

Steps: `*.log` is followed and `unmetered_only`, and the only link is metered. The log is rotated
twice. An operator requests the closed engine.log.1.
Expected: it completes, and `request --wait` exits 0.
Actual: it does not complete, and `--wait` does not return (observed for 120 s).
Control: the older engine.log.2 does not exist.
"""
import os
import time

import harness

harness.add_link()
harness.start_server()
harness.start_agent("""link.wwan0.metered = true
rule = [{pattern = "*.log", follow = true, links = "unmetered_only"}]""")
for _ in range(1 if harness.IS_CONTROL else 2):
    content = harness.append_bytes("spool/engine.log", os.urandom(100_000))
    time.sleep(2)
    harness.run_logrotate(["spool/engine.log"], "nocreate")
    time.sleep(3)
request = harness.start_process(
    f"{harness.HAUL} request {harness.ADMIN} --truck truck-1 --wait engine.log.1", "request")
harness.wait_until(lambda: request.poll() is not None, 60)
is_saved = harness.wait_until(lambda: harness.is_saved(content), 5)
harness.exit_with_result(is_saved, f"{is_saved=} exit_code={request.poll()}")
