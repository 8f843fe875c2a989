"""A6, docs/agent.md#truncated-logs: backed up bytes of a truncated log are saved.

Steps: the link is down, and 1 MB of each of two logs is in state_dir/unsent_bytes. logrotate
truncates them (copytruncate, olddir outside the spool). Its postrotate script, like a restarted
logger, then renames one log and deletes the other. The agent keeps running, and the link returns.
Expected: both backups are saved as incomplete-NAME.0-OFFSET-N.truncated.
Actual: both are deleted without a message. Control: the script first sleeps for 1 s.
"""
import glob
import os
import time

import harness

LOG_PATHS = ["spool/renamed.log", "spool/deleted.log"]

harness.add_link()
harness.start_server()
harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
os.mkdir("old")
for path in LOG_PATHS:
    harness.append_bytes(path, os.urandom(5000))
harness.require_condition(lambda: harness.get_committed_bytes() == 10000, "the first commits")
time.sleep(1)
harness.run_shell("ip link set core down")
contents = [harness.append_bytes(path, os.urandom(1_000_000)) for path in LOG_PATHS]
harness.require_condition(
    lambda: sum(map(os.path.getsize, glob.glob("state/unsent_bytes/*"))) == 2_000_000,
    "the backups")
harness.run_logrotate(
    LOG_PATHS, "copytruncate", "olddir " + os.path.abspath("old"), "sharedscripts", "postrotate",
    f"sleep {1 if harness.IS_CONTROL else 0}; cd {os.path.abspath('spool')}",
    "mv renamed.log renamed.log.1; rm deleted.log", "endscript")
time.sleep(6)
harness.run_shell("ip link set core up")
harness.wait_until(lambda: all(map(harness.is_saved, contents)), 25, 1)
saved_flags = list(map(harness.is_saved, contents))
harness.exit_with_result(
    all(saved_flags),
    f"{saved_flags=} spool={os.listdir('spool')} backups={os.listdir('state/unsent_bytes')}")
