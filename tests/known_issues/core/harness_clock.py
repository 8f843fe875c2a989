"""Steps the clocks of servers with libfaketime."""
import os
from pathlib import Path

from harness import Cluster, make_clock_environment, mount_tmpfs, require_condition


def set_clock_offset(directory, offset):
    """Steps the clock of every server and of every later haul command."""
    (directory / "offset.new").write_text(offset + "\n")
    (directory / "offset.new").replace(directory / "offset")


def create_cluster(directory, server_count):
    mount_tmpfs(Path("/dev/shm"), "8m")
    set_clock_offset(directory, "-20d")  # The certificates must be valid at every offset.
    environment = make_clock_environment("")
    del environment["FAKETIME"]
    os.environ.update(
        environment, FAKETIME_NO_CACHE="1", FAKETIME_TIMESTAMP_FILE=str(directory / "offset")
    )
    cluster = Cluster(directory, server_count)
    cluster.get_credentials("truck", "truck-1")
    cluster.get_credentials("operator", "operator")
    return cluster


def erase_versions(cluster, *arguments):
    """Repeats `erase` until it exits with 0, and returns its summary."""
    results = []

    def run_erase():
        results.append(cluster.run_admin_command("erase", *arguments, "--yes"))
        return results[-1].returncode == 0

    require_condition(run_erase, 30, "exit code 0 of erase")
    return results[-1].stdout.decode().splitlines()[-1]
