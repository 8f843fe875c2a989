"""O4, P8: a forward step of the clock adds no age, unless all servers reboot with it.

Steps: a single server saves a file, and reboots with a clock that is 3 days fast. The clock is
corrected, and later steps 25 hours forward. Run `erase --older-than 1d`.
Expected: the file stays. Actual: it is erased. Control: the reboot has a correct clock.
"""
import os
import time

from harness import IS_CONTROL, require_success, run_command, run_isolated
from harness_clock import create_cluster, erase_versions, set_clock_offset


def run_scenario(directory):
    cluster = create_cluster(directory, 1)
    set_clock_offset(directory, "-600")
    cluster.start()
    require_success(cluster.send_file("clip", b"clip"))
    cluster.servers[0].stop()
    path = cluster.write_source("boot_id", os.urandom(16).hex().encode() + b"\n")
    run_command("mount", "--bind", path, "/proc/sys/kernel/random/boot_id")
    set_clock_offset(directory, "+0" if IS_CONTROL else "+3d")
    cluster.start()
    for offset in ("+0", "+25h"):
        time.sleep(3)
        set_clock_offset(directory, offset)
    time.sleep(3)
    summary = erase_versions(cluster, "--older-than", "1d")
    exit_code = cluster.run_admin_command("get", "clip").returncode
    return exit_code != 0, f"exit code of get: {exit_code}; erase: {summary}"


run_isolated(run_scenario)
