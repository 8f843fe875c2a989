"""F3: `request --wait` exits with 1 only if a matching file could not be saved.

Steps: a recorder creates engine.log with a header of 44 bytes, which it updates after each write.
The link has a rate_limit of 200 kB/s. The log is requested at 1 MB, and closed and renamed 8 s
later. Nothing truncates it.
Expected: the request exits with 0. Actual: it exits with 1 within seconds, "could not save",
and the log is then saved. Control: the agent first sees the file with 4 kB.
"""
import os
import time
from pathlib import Path

import harness


def write_records(duration_s):
    for _ in range(10 * duration_s):
        log.write(os.urandom(1000))
        os.pwrite(log.fileno(), log.tell().to_bytes(4, "little"), 40)
        time.sleep(0.1)


harness.add_link()
harness.start_server()
harness.start_agent('link.wwan0.rate_limit = "200kB"\nrule = [{pattern = "*.log", follow = true}]')
with open("spool/engine.log", "wb", buffering=0) as log:
    log.write(os.urandom(4000 if harness.IS_CONTROL else 44))
    harness.require_condition(lambda: harness.get_committed_bytes() > 0, "the first commit")
    write_records(2)
    log.write(os.urandom(1_000_000))
    write_records(2)
    request = harness.start_process(
        f"{harness.HAUL} request {harness.ADMIN} --truck truck-1 --wait engine.log", "request"
    )
    write_records(8)
content = Path("spool/engine.log").read_bytes()
os.rename("spool/engine.log", "spool/engine.log.1")
harness.require_condition(lambda: harness.is_saved(content), "the complete version")
exit_code = request.wait(30)
harness.print_log("request", 3)
harness.exit_with_result(exit_code == 0, f"the log is saved, and the request has {exit_code=}")
