"""O4, P8: a forward step of the clock adds no age.

Steps: a single server that is 10 days slow saves and exports a file. Its clock is corrected. Its
data directory is then replaced, and rebuilt from the archive. Run `erase --older-than 7d`.
Expected: the file stays. Actual: it is erased. Control: the data directory stays.
"""
import shutil
import time

from harness import IS_CONTROL, require_condition, require_success, run_isolated
from harness_clock import create_cluster, erase_versions, set_clock_offset


def run_scenario(directory):
    cluster = create_cluster(directory, 1)
    [server] = cluster.servers
    (directory / "archive").mkdir()
    server.write_config(
        f'[export]\ndirectory = "{directory}/archive"\nevict = false\ntrust_directory = true\n'
    )
    set_clock_offset(directory, "-10d")
    cluster.start()
    require_success(cluster.send_file("clip", b"clip"))
    require_condition(lambda: any(directory.glob("archive/truck-1/*")), 30, "the export")
    time.sleep(3)
    set_clock_offset(directory, "+0")
    time.sleep(5)
    server.stop()
    if not IS_CONTROL:
        shutil.rmtree(server.data_directory)
    cluster.start()
    require_success(cluster.run_admin_command("get", "clip"))
    summary = erase_versions(cluster, "--older-than", "7d")
    exit_code = cluster.run_admin_command("get", "clip").returncode
    return exit_code != 0, f"exit code of get: {exit_code}; erase: {summary}"


run_isolated(run_scenario)
