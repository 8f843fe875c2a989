"""F3: `request --wait` exits with 0 if the requested log is intact and is saved.

Steps: engine.log has 400 kB, and is requested on a link with a rate_limit of 50 kB/s. The agent
reloads its unchanged configuration (SIGHUP). The writer just then begins to update a header field
at offset 600, and later closes the log. Nothing truncates it, and the agent never stops.
Expected: the request exits with 0.
Actual: it exits with 1, "could not save 1 of the matching files", and the log is then saved.
Control: no reload.
"""
import os
import signal
import time
from pathlib import Path

import harness

CONFIG = 'link.wwan0.rate_limit = "50kB"\nrule = [{pattern = "*.log", follow = true}]'

harness.add_link()
harness.start_server()
agent = harness.start_agent(CONFIG)
log = open("spool/engine.log", "wb", buffering=0)
log.write(os.urandom(400_000))
time.sleep(1)
request = harness.start_process(
    f"{harness.HAUL} request {harness.ADMIN} --truck truck-1 --wait engine.log", "request"
)
harness.require_condition(lambda: "uploading" in harness.read_log("request"), "the request")
time.sleep(1)
if not harness.IS_CONTROL:
    agent.send_signal(signal.SIGHUP)
for _ in range(30):
    os.pwrite(log.fileno(), os.urandom(8), 600)
    log.write(os.urandom(100))
    time.sleep(0.05)
time.sleep(2)
log.close()
content = Path("spool/engine.log").read_bytes()
os.rename("spool/engine.log", "spool/engine.log.1")
exit_code = request.wait(60)
harness.require_condition(lambda: harness.is_saved(content), "the log")
harness.print_log("request", 2)
harness.exit_with_result(exit_code == 0, f"the log is saved, and the request has {exit_code=}")
