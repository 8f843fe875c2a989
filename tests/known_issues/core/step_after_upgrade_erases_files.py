"""A forward step of the clocks adds no age, also before upgraded servers have reached each other.

Steps: three servers of PREVIOUS_HAUL save a file, and stop. One is upgraded and starts. All clocks
step 25 h ahead, and the two others are upgraded. Run `erase --older-than 1d`.
Expected: the file, which is an hour old, stays. Actual: it is erased.
Control: a second server runs during the step.
"""
import os
import time

from harness import HAUL, IS_CONTROL, require_success, run_isolated
from harness_clock import create_cluster, erase_versions, set_clock_offset


def run_scenario(directory):
    cluster = create_cluster(directory, 3)
    set_clock_offset(directory, "-1h")
    for server in cluster.servers:
        server.command[0] = os.environ["PREVIOUS_HAUL"]
    cluster.start()
    require_success(cluster.send_file("clip", b"clip"))
    for server in cluster.servers:
        server.stop()
        server.command[0] = HAUL
    set_clock_offset(directory, "+0")  # 0.2.0 records no step, so this only ages the file.
    running_count = 2 if IS_CONTROL else 1
    for server in cluster.servers[:running_count]:
        server.start()
    time.sleep(5)
    set_clock_offset(directory, "+25h")
    time.sleep(5)
    for server in cluster.servers[running_count:]:
        server.start()
    cluster.wait_for_repair()
    summary = erase_versions(cluster, "--older-than", "1d")
    exit_code = cluster.run_admin_command("get", "clip").returncode
    return exit_code != 0, f"exit code of get: {exit_code}; erase: {summary}"


run_isolated(run_scenario)
