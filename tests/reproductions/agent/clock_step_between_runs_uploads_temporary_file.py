"""A1: a step of the clock ages no file that was written since the boot.

Steps: offline, with a clock that is two hours slow, the agent sees the new clip.mp4.part. It is
stopped, the clock is stepped, and it starts again in the same boot.
Expected: the file settles for an hour.
Actual: it is uploaded and deleted at once.
Control: the agent runs during the step.
"""
import os
import time

import harness

CONFIG = 'spool.rescan_interval = "2s"'

harness.add_link()
harness.start_server(clock_offset_s=7200)
harness.run_shell("ip link set core down")
agent = harness.start_agent(CONFIG, clock_offset_s=0)
harness.append_bytes("spool/clip.mp4.part", os.urandom(100_000))
time.sleep(3)
if harness.IS_CONTROL:
    harness.set_clock_offset("agent", 7200)
    time.sleep(3)
harness.stop_process(agent)
harness.run_shell("ip link set core up")
harness.start_agent(CONFIG, clock_offset_s=7200)
is_deleted = harness.wait_until(lambda: not os.path.exists("spool/clip.mp4.part"), 15)
harness.exit_with_result(not is_deleted, f"{is_deleted=}")
