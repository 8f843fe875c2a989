"""O4, P8: a forward step of the servers' clocks adds no age, also during the upgrade from 0.2.0.

Steps: three servers of PREVIOUS_HAUL save a file. One is upgraded. All clocks step 25 h ahead, and
the two others are upgraded. Run `erase --older-than 1d`.
Expected: the file, which is an hour old, stays. Actual: it is erased.
Control: two servers are upgraded before the step.
"""
import os
import time

from harness import HAUL, IS_CONTROL, require_success, run_isolated
from harness_clock import create_cluster, erase_versions, set_clock_offset


def upgrade_servers(cluster, servers):
    for server in servers:
        server.stop()
        server.command[0] = HAUL
        server.start()
        cluster.wait_for_repair()


def run_scenario(directory):
    cluster = create_cluster(directory, 3)
    set_clock_offset(directory, "-1h")
    for server in cluster.servers:
        server.command[0] = os.environ["PREVIOUS_HAUL"]
    cluster.start()
    require_success(cluster.send_file("clip", b"clip"))
    for server in cluster.servers:
        server.stop()
    set_clock_offset(directory, "+0")  # 0.2.0 records no step, so this only ages the file.
    cluster.start()
    upgraded_count = 2 if IS_CONTROL else 1
    upgrade_servers(cluster, cluster.servers[:upgraded_count])
    time.sleep(5)
    set_clock_offset(directory, "+25h")
    time.sleep(5)
    upgrade_servers(cluster, cluster.servers[upgraded_count:])
    summary = erase_versions(cluster, "--older-than", "1d")
    exit_code = cluster.run_admin_command("get", "clip").returncode
    return exit_code != 0, f"exit code of get: {exit_code}; erase: {summary}"


run_isolated(run_scenario)
