"""O4: one clock step postpones `erase` by age by its size, however many servers record it.

Steps: three servers save a file. One stops, and all clocks step 2 days ahead. It starts again
3 days later, in the same boot; a time namespace and libfaketime simulate that wait. Run
`erase --older-than 2d`. Expected: the file, which is 3 days old, is erased. Actual: it is skipped.
Control: that server stops only after the step.
"""
import time

from harness import IS_CONTROL, require_success, run_isolated
from harness_clock import create_cluster, erase_versions, set_clock_offset


def run_scenario(directory):
    cluster = create_cluster(directory, 3)
    set_clock_offset(directory, "-5d")
    absent_server = cluster.servers[2]
    cluster.start()
    time.sleep(3)
    absent_server.stop()
    # A reboot of this server alone makes its record the latest.
    boot_id_path = cluster.write_source("boot_id", b"next-boot\n")
    command = absent_server.command
    absent_server.command = [
        "unshare", "--mount", "sh", "-c",
        'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot_id_path, *command]
    absent_server.start()
    cluster.wait_for_repair()
    require_success(cluster.send_file("clip", b"clip"))
    time.sleep(3)
    if not IS_CONTROL:
        absent_server.stop()
    set_clock_offset(directory, "-3d")
    time.sleep(5)
    for server in cluster.servers:
        server.stop()
        server.command = ["unshare", "--time", "--boottime", 3 * 86400, *server.command]
    set_clock_offset(directory, "+0")
    cluster.start()
    time.sleep(5)
    summary = erase_versions(cluster, "--older-than", "2d")
    exit_code = cluster.run_admin_command("get", "clip").returncode
    return exit_code == 0, f"exit code of get: {exit_code}; erase: {summary}"


run_isolated(run_scenario)
