"""O4, P8: a forward step of the clock adds no age to versions saved since the servers' last boot.

A single server that is 10 days slow saves a file. Its clock is corrected, and no host reboots.
Default: PREVIOUS_HAUL (0.2.0) saves the file, and is upgraded before the correction.
--rebuild: the data directory is replaced after the correction, and rebuilt from the archive.
Expected: `erase --older-than 7d` keeps the file. Control: no upgrade, and no replacement.
"""
import os
import shutil
import sys
import time

from harness import HAUL, IS_CONTROL, require_condition, require_success, run_isolated
from harness_clock import create_cluster, erase_versions, set_clock_offset

IS_REBUILD = "--rebuild" in sys.argv
SLOW_OFFSET_S = -10 * 86400


def run_scenario(directory):
    cluster = create_cluster(directory, 1)
    [server] = cluster.servers
    if IS_REBUILD:
        (directory / "archive").mkdir()
        server.write_config(
            f'[export]\ndirectory = "{directory}/archive"\nevict = false\ntrust_directory = true\n'
        )
    elif not IS_CONTROL:
        server.command[0] = os.environ["PREVIOUS_HAUL"]
    set_clock_offset(directory, str(SLOW_OFFSET_S))
    cluster.start()
    require_success(cluster.send_file("clip", b"clip"))
    if IS_REBUILD:
        require_condition(lambda: any(directory.glob("archive/truck-1/*")), 30, "the export")
        time.sleep(3)
    server.stop()
    if "--real-time" in sys.argv:
        time.sleep(130)
    else:
        set_clock_offset(directory, str(SLOW_OFFSET_S + 130))  # Exceeds kDateTolerance.
    server.command[0] = HAUL
    cluster.start()
    time.sleep(3)
    set_clock_offset(directory, "+0")
    time.sleep(5)
    if IS_REBUILD:
        server.stop()
        if not IS_CONTROL:
            shutil.rmtree(server.data_directory)
        cluster.start()
    require_success(cluster.run_admin_command("get", "clip"))
    summary = erase_versions(cluster, "--older-than", "7d")
    exit_code = cluster.run_admin_command("get", "clip").returncode
    return exit_code != 0, f"exit code of get: {exit_code}; erase: {summary}"


run_isolated(run_scenario)
