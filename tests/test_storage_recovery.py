"""Servers after their clock, their data directory or their file system has changed."""

import os
import shutil
import time
from datetime import datetime
from pathlib import Path

import pytest

from harness import wait_until, write_random_file
from harness.fault_cluster import FAKETIME_LIBRARY, FaultCluster
from harness.ingest_tier import IngestTier, list_uploads
from harness.mounts import mount_ext4
from harness.namespaces import run_checked


def write_file(testbed, name, size=1000):
    path = testbed.directory / name
    return path, write_random_file(path, size, size)


def test_a_completion_is_dated_by_the_corrected_clock(testbed):
    tier = IngestTier(testbed, "")
    server = tier.servers[0]
    tier.kill()
    offset_path = testbed.make_path("clock-offset")
    offset_path.write_text("-100d\n")
    server.process = testbed.start_haul("serve", *server.arguments, env=os.environ | {
        "LD_PRELOAD": str(FAKETIME_LIBRARY), "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
    server.process.wait_while_running(lambda: server.process.is_listening(server.admin_port),
                                      "the admin listener")
    offset_path.with_suffix(".new").write_text("+0d\n")
    offset_path.with_suffix(".new").replace(offset_path)
    wait_until(lambda: server.run_admin("list").returncode == 0, "the server to answer")
    start_time = int(time.time())
    tier.send_files([write_file(testbed, "clip")[0]])
    [upload] = list_uploads(server)
    completion_time = datetime.fromisoformat(upload["completion_time"]).timestamp()
    assert start_time <= completion_time <= time.time()


def test_the_store_that_replaced_a_deleted_one_stays_in_use_after_a_restart(testbed):
    tier = IngestTier(testbed, "")
    server = tier.servers[0]
    tier.send_files([write_file(testbed, "first")[0]])
    marker_path = wait_until(
        lambda: next(testbed.directory.rglob(".data-directory-" + "?" * 16), None), "the marker")
    old_marker = marker_path.read_bytes()
    tier.kill()
    shutil.rmtree(server.data_directory)
    tier.start()
    second_path, second_sha256 = write_file(testbed, "second", 2000)
    tier.send_files([second_path])
    wait_until(lambda: marker_path.read_bytes() != old_marker, "the new store in the marker", 20)
    tier.kill()
    tier.start()
    tier.send_files([write_file(testbed, "third")[0]])
    assert server.fetch_sha256("second") == second_sha256
    assert server.run_admin("get", "--truck", "truck-1", "first").returncode == 75


@pytest.mark.privileged
def test_files_stay_readable_after_the_kernel_remounts_the_disk_read_only(testbed):
    disk = mount_ext4(testbed, testbed.make_path("disk"), "-e", "remount-ro")
    tier = IngestTier(testbed, "", data_directory=disk / "data")
    path, sha256 = write_file(testbed, "clip")
    tier.send_files([path])
    device = Path(run_checked(["findmnt", "-no", "SOURCE", "--mountpoint", disk]).strip())
    assert device.name.startswith("loop")
    Path("/sys/fs/ext4", device.name, "trigger_fs_error").write_text("test")
    with pytest.raises(OSError, match="Read-only file system"):
        (disk / "probe").touch()
    assert tier.servers[0].fetch_sha256("clip") == sha256


def test_no_file_is_denied_after_the_end_of_the_journal_is_overwritten(testbed):
    tier = IngestTier(testbed, "")
    server = tier.servers[0]
    for index in range(5):
        tier.send_files([write_file(testbed, f"clip-{index}")[0]])
    tier.kill()
    journal_path = max(server.data_directory.glob("index-journal-*"))
    used_size = len(journal_path.read_bytes().rstrip(b"\0"))
    with journal_path.open("r+b") as file:
        file.seek(used_size - 30_000)
        file.write(os.urandom(30_000))
    server.start()
    result = server.run_admin("get", "--truck", "truck-1", "clip-4")
    assert result.returncode == 75
    assert "at the end of the journal are unreadable" in result.stderr


@pytest.mark.privileged
@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd-server is not installed")
def test_an_empty_server_is_refilled_over_a_link_that_needs_longer_than_a_read_timeout(testbed):
    cluster = FaultCluster(testbed, 3, is_isolated=True)
    refilled = cluster.members[2]
    path, _ = write_file(testbed, "clip", 4_000_000)
    result = testbed.run_haul(
        "send", "--server", refilled.advertised, "--credentials", testbed.get_credentials("truck"),
        path, namespace=cluster.client_namespace)
    assert result.returncode == 0, result.stderr
    cluster.wait_until_healthy()
    with refilled.end_process():
        refilled.replace_disk()
        cluster.router.run_command(
            *"tc qdisc add dev link3 root tbf rate 4mbit burst 16k latency 50ms".split())
    tail = path.read_bytes()[-64:]
    wait_until(lambda: any(tail in segment.read_bytes()
                           for segment in refilled.data_directory.glob("data-*")), "the refill", 90)


def restart_server_with_shim(testbed, blocks_syncs=False):
    library_path, blocked_reads_path = testbed.make_path("shim.so"), testbed.make_path("reads")
    run_checked(["cc", "-shared", "-fPIC", "-o", library_path,
                 Path(__file__).parent / "data/block_segment_reads.c"])
    tier = IngestTier(testbed, "")
    server = tier.servers[0]
    tier.kill()
    environment = {"LD_PRELOAD": str(library_path), "BLOCKED_READS_PATH": str(blocked_reads_path)}
    if blocks_syncs:
        environment["BLOCKS_SYNCS"] = "1"
        blocked_reads_path.touch()
    server.process = testbed.start_haul("serve", *server.arguments, env=os.environ | environment)
    return tier, server, blocked_reads_path


def test_a_blocked_start_does_not_prevent_a_stop(testbed):
    _, server, blocked_calls_path = restart_server_with_shim(testbed, blocks_syncs=True)
    wait_until(lambda: blocked_calls_path.stat().st_size > 0, "a blocked fsync")
    assert server.process.stop() == 0


def test_a_blocked_configuration_read_does_not_prevent_a_stop(testbed):
    path = testbed.make_path("server.toml")
    os.mkfifo(path)
    process = testbed.start_haul("serve", "--config", path)
    with path.open("w"):  # Returns once the server has opened the FIFO.
        assert process.stop() == 0


def start_server_with_blocked_reads(testbed):
    tier, server, blocked_reads_path = restart_server_with_shim(testbed)
    wait_until(lambda: server.run_admin("list").returncode == 0, "the server to answer")
    # More files than the disk has threads.
    paths = [write_file(testbed, f"stored-{index}", 1000 + index)[0] for index in range(20)]
    tier.send_files(paths)
    blocked_reads_path.touch()
    for path in paths:
        testbed.start_haul("get", "--admin", server.admin_address, "--truck", "truck-1",
                           "--credentials", testbed.get_credentials("operator"), path.name)
    wait_until(lambda: blocked_reads_path.stat().st_size >= 12, "12 blocked reads")
    time.sleep(1)  # The other reads reach the store.
    return tier, server, blocked_reads_path


def test_blocked_reads_do_not_prevent_a_stop(testbed):
    _, server, _ = start_server_with_blocked_reads(testbed)
    assert server.process.stop() == 0


def test_blocked_reads_do_not_stop_new_uploads(testbed):
    tier, server, blocked_reads_path = start_server_with_blocked_reads(testbed)
    path, sha256 = write_file(testbed, "new")
    tier.send_files([path])
    blocked_reads_path.unlink()
    assert server.fetch_sha256("new") == sha256
