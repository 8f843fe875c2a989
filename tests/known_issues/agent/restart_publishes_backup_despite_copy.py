"""A6, docs/agent.md#truncated-logs: a log that is truncated with a copy in the spool is sent once.

Steps: twelve loggers without O_APPEND write 50 lines a second. During an outage each log gains
500 kB, which the agent backs up. It restarts. logrotate rotates them in turn (copytruncate, with
the copy in the spool). The link returns.
Expected: each copy continues its upload, and no .truncated file exists.
Actual: some backups are published and uploaded too. Control: no restart.
"""
import glob
import os
import threading
import time
from pathlib import Path

import harness

LOG_COUNT = 12
CONFIG = 'rule = [{pattern = "*.log", follow = true}]'


def write_lines():
    while not stop_event.wait(0.02):
        for log in logs:
            log.write(os.urandom(20).hex().encode() + b"\n")


harness.add_link()
harness.start_server()
agent = harness.start_agent(CONFIG)
logs = [open(f"spool/unit{index:02}.log", "wb", buffering=0) for index in range(LOG_COUNT)]
for log in logs:
    log.write(os.urandom(5000))
harness.require_condition(lambda: harness.get_committed_bytes() == 5000 * LOG_COUNT, "the commits")
stop_event = threading.Event()
threading.Thread(target=write_lines, daemon=True).start()
harness.run_shell("ip link set core down")
for log in logs:
    log.write(os.urandom(500_000))
harness.require_condition(lambda: len(glob.glob("state/unsent_bytes/*")) == LOG_COUNT, "backups")
if not harness.IS_CONTROL:
    harness.stop_process(agent)
    harness.start_agent(CONFIG)
time.sleep(2)
for log in logs:
    harness.run_logrotate([log.name], "copytruncate")
    time.sleep(0.13)
copies = [Path(log.name + ".1").read_bytes() for log in logs]
time.sleep(8)
stop_event.set()
harness.run_shell("ip link set core up")
harness.require_condition(lambda: all(map(harness.is_saved, copies)), "the copies", 60, 1)
time.sleep(5)
duplicates = [
    (upload["name"], upload["committed_offset"])
    for upload in harness.list_uploads()
    if upload["name"].endswith(".truncated")
]
harness.exit_with_result(not duplicates, f"all copies are saved, and {duplicates=}")
