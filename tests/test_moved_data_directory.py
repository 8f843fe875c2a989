"""A data directory that was copied to another disk, which is mounted at the same path."""

import subprocess

from harness import wait_until
from harness.export_checks import write_files
from harness.ingest_tier import IngestTier, read_status
from harness.mounts import mount_file_system
from test_expected_failures import EXIT_ABSENT


def test_server_denies_no_file_while_its_new_disk_is_not_mounted(testbed):
    """The original directory stays below the mount point."""
    mount_point = testbed.make_path("haul")
    mount_point.mkdir()
    data_directory = mount_point / "data"
    tier = IngestTier(testbed, "", data_directories=[data_directory])
    [server] = tier.servers
    tier.send_files(list(write_files(testbed, {"earlier.mp4": 1000})))
    assert server.process.stop() == 0

    disk = mount_file_system(testbed, testbed.make_path("disk"), "-t", "tmpfs", "-o", "size=1g",
                             "tmpfs")
    subprocess.run(["cp", "-a", data_directory, disk], check=True)
    mount_file_system(testbed, mount_point, "--bind", disk)
    tier.start()
    tier.send_files(list(write_files(testbed, {"later.mp4": 1000}, seed=1)))
    wait_until(lambda: any(bytes(mount_point) in path.read_bytes() for path in
                           testbed.get_credentials("server").glob(".data-directory-" + "?" * 16)),
               "the marker to record the mount point")
    assert server.process.stop() == 0

    subprocess.run(["umount", mount_point], check=True)
    server.start()
    result = server.run_admin("get", "--truck", "truck-1", "later.mp4")
    status = read_status(server)
    assert result.returncode != EXIT_ABSENT and not status["ready"], (result, status)
