"""Each failure names its cause, has the documented exit code and loses nothing."""

import shutil

import pytest

from harness import Testbed, compute_sha256, open_route, reserve_port, write_random_file
from harness.namespaces import run_checked


def test_missing_file(testbed):
    present_path = testbed.directory / "present.log"
    sha256 = write_random_file(present_path, 1000)
    route = open_route(testbed)
    client = route.start_send(testbed.directory / "absent.log", present_path)
    assert client.wait() == 3
    assert "absent.log" in client.read_stderr() and "No such file" in client.read_stderr()
    assert route.server.fetch_sha256(present_path.name) == sha256


def test_credentials_of_another_authority(testbed):
    path = testbed.directory / "sensor.log"
    sha256 = write_random_file(path, 1000)
    foreign_credentials = Testbed(testbed.make_path("other-fleet")).get_credentials("truck")
    route = open_route(testbed)
    client = route.start_send(path, credentials=foreign_credentials)
    assert client.wait() == 1
    assert "certificate" in client.read_stderr()
    assert path.name not in route.server.run_admin("list").stdout
    assert compute_sha256(path) == sha256


def test_unreachable_server(testbed):
    path = testbed.directory / "sensor.log"
    sha256 = write_random_file(path, 1000)
    address = f"127.0.0.1:{reserve_port()}"
    client = testbed.start_haul("send", path, "--json", "--network", "udp", "--server", address,
                                "--credentials", testbed.get_credentials("truck"))
    assert client.wait() == 75
    assert address in client.read_stderr()
    assert client.read_events("failed")[0]["committed_offset"] == 0
    assert compute_sha256(path) == sha256


@pytest.mark.privileged
def test_full_disk(testbed):
    disk = testbed.make_path("disk")
    disk.mkdir()
    run_checked(["mount", "-t", "tmpfs", "-o", "size=4g", "haul-test", disk])
    testbed.callback(run_checked, ["umount", disk])
    server = testbed.start_server(data_directory=disk / "data")

    def send_file(path):
        return testbed.run_haul("send", path, "--network", "udp", "--server", server.address,
                                "--credentials", testbed.get_credentials("truck"))

    early_path, late_path = testbed.directory / "early.bin", testbed.directory / "late.bin"
    early_sha256 = write_random_file(early_path, 1_000_000)
    late_sha256 = write_random_file(late_path, 20_000_000)
    assert send_file(early_path).returncode == 0

    run_checked(["mount", "-o", f"remount,size={shutil.disk_usage(disk).used + 4096}", disk])
    result = send_file(late_path)
    assert result.returncode == 75
    assert "disk" in result.stderr.lower() or "space" in result.stderr
    assert server.fetch_sha256(early_path.name) == early_sha256

    run_checked(["mount", "-o", "remount,size=4g", disk])
    assert send_file(late_path).returncode == 0
    assert server.fetch_sha256(late_path.name) == late_sha256
