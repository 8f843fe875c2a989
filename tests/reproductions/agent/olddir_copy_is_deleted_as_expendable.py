"""A4, A6, P8: min_free_space deletes only expendable files.

Steps: `*.log` is followed and protected; all other files are expendable. Offline, the log is
rotated as by copytruncate with olddir, and the logger writes a line between the copy and the
truncation. The disk then fills.
Expected: the copy keeps the log's protection, and is saved once the link returns.
Actual: it is deleted unsaved.
Control: the copy is in the log's directory.
"""
import os
import shutil
import time

import harness

CONFIG = """spool.min_free_space = "16MiB"
rule = [{pattern = "*.log", follow = true}, {pattern = "*", expendable = true}]"""
COPY_PATH = "spool/engine.log.1" if harness.IS_CONTROL else "spool/old/engine.log.1"

harness.add_link()
harness.start_server()
harness.mount_spool(32)
harness.run_shell("ip link set core down; mkdir spool/old")
harness.start_agent(CONFIG)
content = harness.append_bytes("spool/engine.log", os.urandom(100_000))
time.sleep(3)
shutil.copyfile("spool/engine.log", COPY_PATH)
harness.append_bytes("spool/engine.log", b"a line between the copy and the truncation\n")
time.sleep(1)
os.truncate("spool/engine.log", 0)
time.sleep(10)
harness.append_bytes("spool/video.mp4", bytes(20 * harness.MIB))
harness.require_condition(lambda: not os.path.exists("spool/video.mp4"), "the deletion")
harness.run_shell("ip link set core up")
is_saved = harness.wait_until(lambda: harness.is_saved(content), 25, 1)
harness.exit_with_result(is_saved, f"{is_saved=}")
