"""O4: in a cluster, a majority of correct clocks outvotes a wrong one for `erase` by age.

Steps: three servers save a file. Twelve days later one of them reboots with a clock that is 10 days
slow, while the two others keep running with correct clocks. Run `erase --older-than 7d`.
Expected: the file is erased. Actual: it is skipped. Control: that server's clock is correct.
"""
import os
import time

from harness import IS_CONTROL, require_success, run_command, run_isolated
from harness_clock import create_cluster, erase_versions, set_clock_offset


def replace_boot_id(cluster):
    path = cluster.write_source("boot_id", os.urandom(16).hex().encode() + b"\n")
    run_command("mount", "--bind", path, "/proc/sys/kernel/random/boot_id")


def run_scenario(directory):
    cluster = create_cluster(directory, 3)
    set_clock_offset(directory, "-12d")
    cluster.start()
    require_success(cluster.send_file("clip", b"clip"))
    # A downtime of 12 days ages the file without a step.
    for server in cluster.servers:
        server.stop()
    replace_boot_id(cluster)
    set_clock_offset(directory, "+0")
    cluster.start()
    time.sleep(3)
    preview = cluster.run_admin_command("erase", "--older-than", "7d", "--dry-run")
    print("before the reboot:", require_success(preview).stdout.decode().splitlines()[-1])

    server = cluster.servers[2]
    server.stop()
    replace_boot_id(cluster)
    (directory / "server_offset").write_text("+0\n" if IS_CONTROL else "-10d\n")
    server.environment = {"FAKETIME_TIMESTAMP_FILE": str(directory / "server_offset")}
    server.start().wait_for_readiness()
    time.sleep(5)
    (directory / "server_offset").write_text("+0\n")  # NTP corrects it.
    time.sleep(5)
    summary = erase_versions(cluster, "--older-than", "7d")
    exit_code = cluster.run_admin_command("get", "clip").returncode
    return exit_code == 0, f"exit code of get: {exit_code}; erase: {summary}"


run_isolated(run_scenario)
