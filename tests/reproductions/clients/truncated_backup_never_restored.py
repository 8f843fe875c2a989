"""A6, docs/agent.md#truncated-logs: backed up bytes of a truncated log are saved.

Steps: the spool has its own file system of 100 MiB, with min_free_space = "40MiB". During an
outage, engine.log grows to 30 MiB and is truncated (copytruncate, olddir outside the spool).
The link returns, and the agent restarts twice with an empty spool.
Expected: the 30 MiB are saved.
Actual: they stay in state_dir, since no start can find enough space. Control: 20 MiB.
"""
import glob
import os
import time

import harness

CONFIG = """spool.min_free_space = "40MiB"
rule = [{pattern = "*.log", follow = true}, {pattern = "*.mp4", expendable = true}]"""
LOG_SIZE = (20 if harness.IS_CONTROL else 30) * harness.MIB
LOG_PATH = "spool/engine.log"

harness.add_link()
harness.mount_spool(100)
harness.start_server()
agent = harness.start_agent(CONFIG)
os.mkdir("old")
harness.append_bytes(LOG_PATH, os.urandom(5000))
harness.require_condition(lambda: harness.get_committed_bytes() == 5000, "the first commit")
time.sleep(1)
harness.run_shell("ip link set core down")
content = harness.append_bytes(LOG_PATH, os.urandom(LOG_SIZE))
harness.require_condition(
    lambda: LOG_SIZE in map(os.path.getsize, glob.glob("state/unsent_bytes/*")), "the backup")
harness.run_logrotate([LOG_PATH], "copytruncate", "olddir " + os.path.abspath("old"))
time.sleep(5)
harness.run_shell("ip link set core up")
for _ in range(2):
    harness.stop_process(agent)
    agent = harness.start_agent(CONFIG)
    harness.wait_until(lambda: harness.is_saved(content), 12, 1)
status = {key: harness.get_agent_status()[key] for key in ("backlog_bytes", "last_error")}
harness.exit_with_result(
    harness.is_saved(content),
    f"free_bytes={harness.get_free_bytes()} {status=}"
    f" waiting={harness.run_shell('find state -name *.truncated').stdout.split()}")
