"""A6, P9: a backup that waits in state_dir is uploaded once uploads keep up.

Steps: the spool has its own file system of 100 MiB, with min_free_space = "40MiB", and the link
has rtt_ms=700. While uploads are paused, engine.log grows to 30 MiB and is truncated
(copytruncate, olddir outside the spool). Uploads resume. The log grows by 1 kB/s, and a camera
has a recording of 2 MiB open.
Expected: the backup enters the spool, since the link is idle and 98 MiB are free.
Actual: it stays in state_dir. Control: no recording is open.
"""
import glob
import os
import time

import harness

CONFIG = """spool.min_free_space = "40MiB"
rule = [{pattern = "*.log", follow = true}, {pattern = "*.mp4", expendable = true}]"""
LOG_SIZE = 30 * harness.MIB


def list_waiting_backups():
    return glob.glob("state/deleted_logs/.haul*.truncated")


harness.add_emulated_link(rtt_ms=700, rate_mbit=50)
harness.mount_spool(100)
harness.start_server()
harness.start_agent(CONFIG)
os.mkdir("old")
log = open("spool/engine.log", "ab", buffering=0)
log.write(os.urandom(5000))
harness.require_condition(lambda: harness.get_committed_bytes() == 5000, "the first commit")
time.sleep(1)
harness.run_agent_command("pause")
log.write(os.urandom(LOG_SIZE))
harness.require_condition(
    lambda: LOG_SIZE in map(os.path.getsize, glob.glob("state/unsent_bytes/*")), "the backup"
)
harness.run_logrotate(["spool/engine.log"], "copytruncate", "olddir " + os.path.abspath("old"))
harness.require_condition(list_waiting_backups, "the move of the backup")
if not harness.IS_CONTROL:
    recording = open("spool/camera.mp4", "wb", buffering=0)
    recording.write(os.urandom(2 * harness.MIB))
log.write(os.urandom(100))
time.sleep(2)
harness.run_agent_command("resume")
deadline = time.monotonic() + 45
while list_waiting_backups() and time.monotonic() < deadline:
    log.write(os.urandom(100))
    time.sleep(0.1)
harness.exit_with_result(
    not list_waiting_backups(),
    f"waiting={list_waiting_backups()} free_bytes={harness.get_free_bytes()}",
)
