"""A6, docs/agent.md: "A clean stop copies an unsaved deleted log back into the spool".

Steps: 100 kB of trip/engine.log are committed, and the link fails. The log gains 900 kB and is
deleted. The agent deletes the empty directory after `empty_dir_timeout`, gets SIGTERM and restarts.
Expected: the whole log is saved. Actual: the 900 kB are lost, and the agent exits 0.
Control: another file keeps the directory.
"""
import os
import time

import harness

CONFIG = """rule = [{pattern = "*.log", follow = true}]
spool.empty_dir_timeout = "3s"
spool.rescan_interval = "2s"
"""

harness.run_shell("mount -t tmpfs tmpfs /dev/shm")
harness.add_link()
harness.start_server()
agent = harness.start_agent(CONFIG)
content = harness.append_bytes("spool/trip/engine.log", os.urandom(100_000))
harness.require_condition(lambda: harness.get_committed_bytes() == 100_000, "the first commit")
harness.run_shell("ip link set core down")
if harness.IS_CONTROL:
    harness.append_bytes("spool/trip/other.bin", b"other")
content += harness.append_bytes("spool/trip/engine.log", os.urandom(900_000))
os.unlink("spool/trip/engine.log")
time.sleep(12)
harness.stop_process(agent)
harness.run_shell("ip link set core up")
harness.start_agent(CONFIG)
later_content = harness.append_bytes("spool/later.bin", os.urandom(1000))
harness.require_condition(lambda: harness.is_saved(later_content), "the upload of later.bin")
is_saved = harness.wait_until(lambda: harness.is_saved(content), 20)
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(is_saved, f"{is_saved=}; {agent.returncode=}; {uploads=}")
