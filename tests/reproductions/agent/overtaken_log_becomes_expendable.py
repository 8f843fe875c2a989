"""A4, A6, P8: min_free_space deletes only expendable files.

Steps: `*.log` is followed and protected; all other files are expendable. A process keeps the
rotated engine.log.2 open, so the next log overtakes it after 30 s. The truck goes offline, that
process appends 1 MB and exits, the agent is reloaded, and the disk fills.
Expected: the log keeps its protection, and is saved once the link returns.
Actual: it is deleted with the unsent bytes.
Control: no reload.
"""
import os
import signal
import time

import harness

CONFIG = """spool.min_free_space = "16MiB"
rule = [{pattern = "*.log", follow = true}, {pattern = "*", expendable = true}]"""

harness.add_link()
harness.start_server()
harness.mount_spool(32)
agent = harness.start_agent(CONFIG)
content = harness.append_bytes("spool/engine.log", os.urandom(100_000))
inherited_file = open("spool/engine.log", "ab")
time.sleep(2)
harness.run_logrotate(["spool/engine.log"], "nocreate")
later_content = harness.append_bytes("spool/engine.log", os.urandom(100_000))
time.sleep(2)
harness.run_logrotate(["spool/engine.log"], "nocreate")
harness.require_condition(lambda: harness.is_saved(later_content), "the later log", 50, 1)
harness.run_shell("ip link set core down")
content += harness.append_bytes("spool/engine.log.2", os.urandom(harness.MIB))
inherited_file.close()
time.sleep(1)
if not harness.IS_CONTROL:
    agent.send_signal(signal.SIGHUP)
time.sleep(4)
harness.append_bytes("spool/video.mp4", bytes(20 * harness.MIB))
harness.require_condition(lambda: not os.path.exists("spool/video.mp4"), "the deletion")
harness.run_shell("ip link set core up")
is_saved = harness.wait_until(lambda: harness.is_saved(content), 25, 1)
harness.exit_with_result(is_saved, f"{is_saved=}")
