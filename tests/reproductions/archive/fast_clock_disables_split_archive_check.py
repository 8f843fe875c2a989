"""X4, X6, P7: a moved member does not deny a file that a peer exports after its start.

Steps: four servers. Copy the archive, and move the server that is no replica of the truck, whose
clock is 30 s ahead. A peer exports "clip" to the former directory. Download and remove it there.
Expected: exit code 75. Actual: `get` reports a loss; `remove` exits with 0 and leaves the object.
Control: the clock is correct. Needs libfaketime.
"""
import hashlib
import shutil
import time
from pathlib import Path

from harness import (
    IS_CONTROL, Cluster, describe_result, make_clock_environment, mount_ext4, mount_tmpfs,
    require_condition, require_success, run_isolated,
)


def list_metric(cluster, name):
    return [server.get_metrics().get(name, 0) for server in cluster.servers]


def export_file(cluster, name, expected_count):
    require_success(cluster.send_file(name, name.encode()))
    require_condition(
        lambda: sum(list_metric(cluster, "exported_uploads")) == expected_count
        and not any(list_metric(cluster, "stored_bytes")), 60, "the eviction"
    )


def run_scenario(directory):
    mount_tmpfs(Path("/dev/shm"), "1m")
    for name in ("old", "new"):
        mount_ext4(directory / name, "64M")
    cluster = Cluster(directory, 4, f'[export]\ndirectory = "{directory}/old"\n').start()
    export_file(cluster, "first", 3)
    server = cluster.servers[list_metric(cluster, "exported_uploads").index(0)]
    server.stop()
    shutil.copytree(directory / "old", directory / "new", dirs_exist_ok=True)
    server.write_config(f'[export]\ndirectory = "{directory}/new"\n')
    server.environment = make_clock_environment("+0" if IS_CONTROL else "+30")
    server.start().wait_for_readiness()
    time.sleep(2)
    export_file(cluster, "clip", 6)
    download = cluster.run_admin_command("get", "clip", server=server)
    sha256 = hashlib.sha256(b"clip").hexdigest()
    removal = cluster.run_admin_command("remove", "clip", "--sha256", sha256, server=server)
    time.sleep(5)
    has_object = any(directory.glob("old/truck-1/clip*"))
    return (removal.returncode == 0 and has_object) or download.returncode == 1, (
        f"remove: exit_code={removal.returncode} has_object={has_object}; "
        f"get: {describe_result(download)}"
    )


run_isolated(run_scenario)
