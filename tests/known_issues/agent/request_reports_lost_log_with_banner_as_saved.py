"""F3: `request --wait` exits with 0 only if the requested bytes are saved.

Steps: engine.log has 600 kB, and is requested on a link with a rate_limit of 50 kB/s. The agent
stops. logrotate rotates the log (copytruncate, olddir outside the spool), the log grows to 700 kB,
and the agent starts. Both generations start with the same banner of 1 KiB.
Expected: the request exits with 1, or the 600 kB are saved.
Actual: it exits with 0, "1 of 1 files saved", and the server lacks most of them.
Control: the banner is empty.
"""
import os
import time

import harness

CONFIG = 'link.wwan0.rate_limit = "50kB"\nrule = [{pattern = "*.log", follow = true}]'
BANNER = b"" if harness.IS_CONTROL else b"#" * harness.KIB

harness.add_link()
harness.start_server()
agent = harness.start_agent(CONFIG)
os.mkdir("old")
content = harness.append_bytes("spool/engine.log", BANNER + os.urandom(600_000))
log = open("spool/engine.log", "ab", buffering=0)
time.sleep(1)
request = harness.start_process(
    f"{harness.HAUL} request {harness.ADMIN} --truck truck-1 --wait engine.log", "request"
)
harness.require_condition(lambda: "uploading" in harness.read_log("request"), "the request")
time.sleep(1)
harness.stop_process(agent)
harness.run_logrotate([log.name], "copytruncate", "olddir " + os.path.abspath("old"))
log.write(BANNER + os.urandom(700_000))
harness.start_agent(CONFIG)
exit_code = request.wait(60)
time.sleep(15)
has_last_bytes = any(
    content[-1000:]
    in harness.download_file(upload["name"], f"--partial --upload-id {upload['upload_id']}")
    for upload in harness.list_uploads()
    if upload["committed_offset"] > 0
)
harness.print_log("request", 2)
harness.exit_with_result(exit_code == 1 or has_last_bytes, f"{exit_code=} {has_last_bytes=}")
