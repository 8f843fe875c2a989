"""O4: a wrong backward step that is corrected at once does not postpone `erase` by age.

Steps: a single server saves a file, and reboots 12 days later with a clock that is 40 s fast. The
clock is set 10 days back by mistake, and then to the correct time. Run `erase --older-than 7d`.
Expected: the file is erased. Actual: it is skipped. Control: the clock boots 10 s fast.
"""
import time

from harness import IS_CONTROL, require_success, run_command, run_isolated
from harness_clock import create_cluster, erase_versions, set_clock_offset


def run_scenario(directory):
    cluster = create_cluster(directory, 1)
    set_clock_offset(directory, "-12d")
    cluster.start()
    require_success(cluster.send_file("clip", b"clip"))
    cluster.servers[0].stop()
    boot_id_path = cluster.write_source("boot_id", b"next-boot\n")
    run_command("mount", "--bind", boot_id_path, "/proc/sys/kernel/random/boot_id")
    set_clock_offset(directory, "+10" if IS_CONTROL else "+40")
    cluster.start()
    for offset in ("-10d", "+0"):
        time.sleep(3)
        set_clock_offset(directory, offset)
    time.sleep(3)
    summary = erase_versions(cluster, "--older-than", "7d")
    exit_code = cluster.run_admin_command("get", "clip").returncode
    return exit_code == 0, f"exit code of get: {exit_code}; erase: {summary}"


run_isolated(run_scenario)
