"""A4, A11, P8: after the state is lost, "deletions wait up to 10 s" for the orders.

Steps: the local file makes every clip expendable; the fleet's configuration exempts incidents/.
The agent applies it, and later starts without its state, below min_free_space, at an RTT of 700 ms.
Expected: the orders arrive within 10 s, and incidents/crash.mp4 is saved or stays.
Actual: it is deleted unsaved after 1 s, before the orders arrive.
Control: the state is kept.
"""
import os
import shutil
import time
from pathlib import Path

import harness

RULE = '{pattern = "*.mp4", expendable = true}'
CONFIG = f'spool.min_free_space = "8MiB"\nrule = [{RULE}]'


def is_applied():
    command = f"{harness.HAUL} fleet status {harness.ADMIN} --json"
    return '"applied"' in harness.run_shell(command).stdout


harness.mount_spool(16)
harness.add_emulated_link(rate_mbit=10, rtt_ms=700)
harness.start_server()
Path("fleet.toml").write_text(f'rule = [{{pattern = "incidents/*", priority = 9}}, {RULE}]')
harness.run_shell(f"{harness.HAUL} fleet configure {harness.ADMIN} fleet.toml")
agent = harness.start_agent(CONFIG)
harness.require_condition(is_applied, "the fleet configuration", 60, 0.5)
harness.stop_process(agent)
content = harness.append_bytes("spool/incidents/crash.mp4", os.urandom(harness.MIB))
for index in range(8):
    time.sleep(0.05)
    harness.append_bytes(f"spool/road{index}.mp4", os.urandom(harness.MIB))
time.sleep(3)
if not harness.IS_CONTROL:
    shutil.rmtree("state")
harness.start_agent(CONFIG)
start_time = time.monotonic()
harness.require_condition(lambda: not os.path.exists("spool/incidents/crash.mp4"), "the deletion")
elapsed_s = time.monotonic() - start_time
is_saved = harness.wait_until(lambda: harness.is_saved(content), 8)
harness.exit_with_result(is_saved, f"crash.mp4 was deleted after {elapsed_s:.1f} s; {is_saved=}")
