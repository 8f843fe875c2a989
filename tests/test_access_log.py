"""access.log when the disk loses power or blocks, or the file is replaced."""

import contextlib
import json
import shutil

import pytest

from harness.admin_api import call_api, send_request
from harness.monitoring import MonitoredServer
from harness.mounts import mount_file_system
from harness.namespaces import SEARCH_PATH, run_checked

pytestmark = pytest.mark.privileged
FILE = {"truck": "truck-1", "name": "file.bin"}


def start_server_on_image(testbed):
    image = testbed.make_path("disk.img")
    run_checked([shutil.which("mkfs.ext4", path=SEARCH_PATH), "-q", image, "256M"])
    directory = mount_file_system(testbed, testbed.make_path("disk"), "-o", "loop", image)
    return MonitoredServer(testbed, data_directory=directory / "data"), image


@contextlib.contextmanager
def freeze_disk(server):
    fsfreeze, directory = shutil.which("fsfreeze", path=SEARCH_PATH), server.data_directory.parent
    run_checked([fsfreeze, "--freeze", directory])
    try:
        yield
    finally:
        run_checked([fsfreeze, "--unfreeze", directory])


def test_entry_of_a_removal_survives_a_power_loss(testbed):
    server, image = start_server_on_image(testbed)
    digest = server.save_file()
    call_api(server, "/v1/upload", FILE | {"sha256": digest}, "DELETE")
    server.process.kill()
    copy = testbed.make_path("copy.img")
    run_checked(["cp", image, copy])
    recovered = mount_file_system(testbed, testbed.make_path("recovered"), "-o", "loop", copy)
    assert digest in (recovered / "data/access.log").read_text()


def test_entries_follow_a_replaced_file(testbed):
    server = MonitoredServer(testbed)
    digest = server.save_file()
    assert server.fetch_sha256("file.bin") == digest
    path = server.data_directory / "access.log"
    path.unlink()
    path.touch()
    call_api(server, "/v1/upload", FILE | {"sha256": digest}, "DELETE")
    assert "DELETE" in path.read_text()


def test_entry_after_a_torn_line_has_its_own_line(testbed):
    server = MonitoredServer(testbed)
    digest = server.save_file()
    path = server.data_directory / "access.log"
    path.write_text('{"time":')
    call_api(server, "/v1/upload", FILE | {"sha256": digest}, "DELETE")
    assert json.loads(path.read_text().splitlines()[-1])["method"] == "DELETE"


def test_blocked_log_makes_a_download_unavailable(testbed):
    server, _ = start_server_on_image(testbed)
    server.save_file()
    with freeze_disk(server):
        response, body = send_request(server, "/v1/upload/content", FILE)
    assert response.status == 503 and b"access.log" in body
    assert send_request(server, "/v1/upload/content", FILE)[0].status == 200


def test_removal_that_failed_at_a_blocked_log_does_not_run_later(testbed):
    server, _ = start_server_on_image(testbed)
    digest = server.save_file()
    with freeze_disk(server):
        result = server.run_admin("remove", "--truck", "truck-1", "--sha256", digest, "file.bin")
    assert result.returncode == 75
    for _ in range(3):  # Each passes the log behind the removal.
        assert server.fetch_sha256("file.bin") == digest
