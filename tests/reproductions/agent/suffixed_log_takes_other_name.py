"""A1, A5, A6: each followed log is saved under its own name.

Steps: logs/can and logs/can-2 are followed, and their logger opens them for each write. While the
agent is stopped, it truncates both and writes a header. It appends records 4 s after the start.
Expected: `get logs/can-2` returns the header and the new records.
Actual: the file is saved as logs/can and deleted after 2 s, so logs/can-2 lacks its header.
Control: the second log is named logs/canb.
"""
import os
import pathlib
import time

import harness

CONFIG = 'rule = [{pattern = "logs/*", follow = true, settle_time = "10s"}]'
NAMES = ["logs/can", "logs/canb" if harness.IS_CONTROL else "logs/can-2"]
HEADER = b"time,value\n"

harness.add_link()
harness.start_server()
agent = harness.start_agent(CONFIG)
for name in NAMES:
    harness.append_bytes(f"spool/{name}", HEADER + f"1,{name}\n".encode() * 50)
time.sleep(4)
harness.stop_process(agent)
for name in NAMES:
    pathlib.Path("spool", name).write_bytes(HEADER)
harness.start_agent(CONFIG)
time.sleep(4)
contents = {name: HEADER + harness.append_bytes(f"spool/{name}", f"2,{name}\n".encode() * 50)
            for name in NAMES}
harness.require_condition(lambda: not os.listdir("spool/logs"), "both uploads")
wrong_names = [name for name in NAMES if harness.download_file(name) != contents[name]]
harness.exit_with_result(not wrong_names, f"`get` returns other content for {wrong_names}")
