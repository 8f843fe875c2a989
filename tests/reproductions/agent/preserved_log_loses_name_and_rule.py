"""A8, A6: a deleted followed log keeps its name and its `links` through a clean stop.

Steps: *.log is followed and `unmetered_only`; the only link is metered. engine.log is written,
closed and deleted. After 15 s the agent gets SIGTERM and restarts.
Expected: nothing is uploaded. Actual: engine.log.N-N.deleted is uploaded over the metered link.
Control: the writer keeps the deleted log open until the stop, so that the agent has no Seal for it.
"""
import os
import time

import harness

CONFIG = """link.wwan0.metered = true
rule = [{pattern = "*.log", follow = true, links = "unmetered_only"}]
"""

harness.run_shell("mount -t tmpfs tmpfs /dev/shm")
harness.add_link()
harness.start_server()
agent = harness.start_agent(CONFIG)
with open("spool/engine.log", "ab", buffering=0) as log:
    log.write(os.urandom(100_000))
    time.sleep(3)
    os.unlink("spool/engine.log")
    if not harness.IS_CONTROL:
        log.close()
    time.sleep(15)
    harness.stop_process(agent)
harness.start_agent(CONFIG)
is_uploaded = harness.wait_until(lambda: harness.get_committed_bytes() == 100_000, 20)
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(not is_uploaded, f"sent over the metered link: {uploads}")
