"""A1, A5, A6: each followed log is saved under its own name.

Steps: can.log and can-2.log are followed. The first bus is idle, so can.log has only the header
"time,value". While the agent is stopped, the logger deletes both, and creates each at its first
record: only can-2.log. The agent starts.
Expected: `get can-2.log` returns the new records.
Actual: they are saved as can.log.
Control: the second log is named canb.log.
"""
import os
import time

import harness

CONFIG = 'rule = [{pattern = "*.log", follow = true, settle_time = "10s"}]'
NAME = "canb.log" if harness.IS_CONTROL else "can-2.log"
HEADER = b"time,value\n"

harness.add_link()
harness.start_server()
agent = harness.start_agent(CONFIG)
harness.append_bytes("spool/can.log", HEADER)
harness.append_bytes(f"spool/{NAME}", HEADER + b"1,second bus\n" * 50)
time.sleep(4)
harness.stop_process(agent)
os.unlink("spool/can.log")
os.unlink(f"spool/{NAME}")
content = harness.append_bytes(f"spool/{NAME}", HEADER + b"2,second bus\n" * 50)
harness.start_agent(CONFIG)
harness.require_condition(lambda: harness.is_saved(content), "the upload of the second trip")
names = [name for name in ("can.log", NAME) if harness.download_file(name) == content]
harness.exit_with_result(names == [NAME], f"the records of {NAME} are saved as {names}")
