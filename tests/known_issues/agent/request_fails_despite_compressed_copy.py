"""F3: `request --wait` exits with 0 if the requested files are saved.

Steps: engine.log has 400 kB, and '*.log*' is requested on a link with a rate_limit of 50 kB/s. The
agent stops. logrotate rotates the log (copytruncate, compress, with the copy in the spool), the
log grows to 450 kB, and the agent starts.
Expected: the request exits with 0, since engine.log.1.gz has its bytes, and is saved.
Actual: it exits with 1. Control: the copy is not compressed.
"""
import glob
import os
import time
from pathlib import Path

import harness

CONFIG = 'link.wwan0.rate_limit = "50kB"\nrule = [{pattern = "*.log", follow = true}]'

harness.add_link()
harness.start_server()
agent = harness.start_agent(CONFIG)
log = open("spool/engine.log", "ab", buffering=0)
log.write(os.urandom(400_000))
time.sleep(1)
request = harness.start_process(
    f"{harness.HAUL} request {harness.ADMIN} --truck truck-1 --wait '*.log*'", "request"
)
harness.require_condition(lambda: "uploading" in harness.read_log("request"), "the request")
time.sleep(1)
harness.stop_process(agent)
harness.run_logrotate([log.name], "copytruncate", "" if harness.IS_CONTROL else "compress")
copy = Path(glob.glob("spool/engine.log.1*")[0]).read_bytes()
log.write(os.urandom(450_000))
harness.start_agent(CONFIG)
exit_code = request.wait(60)
harness.require_condition(lambda: harness.is_saved(copy), "the copy")
harness.print_log("request", 2)
harness.exit_with_result(exit_code == 0, f"the copy is saved, and the request has {exit_code=}")
