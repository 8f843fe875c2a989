"""A6, docs/agent.md#truncated-logs: without space in the spool, a backup waits in state_dir.

Steps: the spool (190 MiB) and state_dir (250 MiB) have separate file systems. During an outage,
engine.log grows by 100 MiB, all of which is backed up. logrotate truncates it (copytruncate, olddir
outside the spool). The link returns, the spool is enlarged, and the agent restarts.
Expected: the 100 MiB are saved.
Actual: the complete backup is deleted, and both file systems are empty. Control: a state_dir of
400 MiB.
"""
import glob
import os
import shutil
import time

import harness

CONFIG = 'rule = [{pattern = "*.log", follow = true}]'
LOG_SIZE = 100 * harness.MIB
LOG_PATH = "spool/engine.log"

harness.add_link()
harness.mount_spool(190)
harness.run_shell(
    f"mkdir state old; mount -t tmpfs -o size={400 if harness.IS_CONTROL else 250}m tmpfs state")
harness.start_server()
agent = harness.start_agent(CONFIG)
harness.append_bytes(LOG_PATH, os.urandom(5000))
harness.require_condition(lambda: harness.get_committed_bytes() == 5000, "the first commit")
time.sleep(1)
harness.run_shell("ip link set core down")
content = harness.append_bytes(LOG_PATH, os.urandom(LOG_SIZE))
harness.require_condition(
    lambda: LOG_SIZE in map(os.path.getsize, glob.glob("state/unsent_bytes/*")), "the backup")
harness.run_logrotate([LOG_PATH], "copytruncate", "olddir " + os.path.abspath("old"))
harness.require_condition(lambda: not os.listdir("state/unsent_bytes"), "the publication")
time.sleep(1)
used_bytes = {path: shutil.disk_usage(path).used for path in ("spool", "state")}
harness.run_shell("ip link set core up; mount -o remount,size=500m spool")
harness.stop_process(agent)
harness.start_agent(CONFIG)
is_saved = harness.wait_until(lambda: harness.is_saved(content), 30, 1)
harness.exit_with_result(is_saved, f"{is_saved=}; after the truncation, {used_bytes=}")
