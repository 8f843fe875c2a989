"""A1, A6: a hard link to a followed log is a file of its own after 2 s.

Steps: offline, engine.log is linked to incidents/crash.dat. 6 s later the rotation deletes the
log, and the agent is reloaded. The link returns.
Expected: `get incidents/crash.dat` returns the content.
Actual: it exits 3, and the file has been deleted from the spool. Only engine.log is saved.
Control: no reload.
"""
import os
import signal
import time

import harness

harness.add_link()
harness.start_server()
harness.run_shell("ip link set core down; mkdir -p spool/incidents")
agent = harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
content = harness.append_bytes("spool/engine.log", os.urandom(harness.MIB))
time.sleep(2)
os.link("spool/engine.log", "spool/incidents/crash.dat")
time.sleep(6)
os.unlink("spool/engine.log")
time.sleep(3)
if not harness.IS_CONTROL:
    agent.send_signal(signal.SIGHUP)
time.sleep(3)
harness.run_shell("ip link set core up")
harness.require_condition(lambda: not os.path.exists("spool/incidents/crash.dat"), "the deletion")
time.sleep(3)
names = [upload["name"] for upload in harness.list_uploads()]
harness.exit_with_result(harness.download_file("incidents/crash.dat") == content, f"{names=}")
