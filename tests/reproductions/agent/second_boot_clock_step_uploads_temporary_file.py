"""A1: a step of the clock ages no file that was written since the boot.

Steps: a truck without a battery-backed clock boots at the same date each time, and its clock is
then stepped. The step is 30 days on the first trip, and 32 on the next. Before the second step, a
recorder closes clip.mp4.part. A restart of the agent with an earlier clock stands for the boot.
Expected: the file settles for an hour.
Actual: it is uploaded and deleted right after the step.
Control: the clock is already correct when the agent starts on the first trip.
"""
import os
import time

import harness

CONFIG = 'spool.rescan_interval = "2s"'
FIRST_STEP_S, SECOND_STEP_S = 30 * harness.DAY_S, 32 * harness.DAY_S
# The kernel's clock dates the files and cannot be set back, so the first boot is ahead of it.
FIRST_BOOT_OFFSET_S = 60

harness.add_link()
harness.start_server(clock_offset_s=FIRST_STEP_S)
harness.run_shell("ip link set core down")
agent = harness.start_agent(CONFIG, FIRST_STEP_S if harness.IS_CONTROL else FIRST_BOOT_OFFSET_S)
time.sleep(2)
harness.set_clock_offset("agent", FIRST_STEP_S)
harness.run_shell("ip link set core up")
harness.require_condition(lambda: harness.get_agent_status().get("control_server"), "a server")
time.sleep(2)
harness.stop_process(agent)

harness.run_shell("ip link set core down")
harness.set_clock_offset("server", SECOND_STEP_S)
harness.start_agent(CONFIG, clock_offset_s=0)
harness.append_bytes("spool/clip.mp4.part", os.urandom(100_000))
time.sleep(3)
harness.set_clock_offset("agent", SECOND_STEP_S)
harness.run_shell("ip link set core up")
harness.require_condition(lambda: harness.get_agent_status().get("control_server"), "a server")
is_deleted = harness.wait_until(lambda: not os.path.exists("spool/clip.mp4.part"), 15)
harness.exit_with_result(not is_deleted, f"{is_deleted=}")
