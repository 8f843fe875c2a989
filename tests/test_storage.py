"""Admission control, quotas, full disks and damaged files, with real servers."""

import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import wait_until, write_random_file
from harness.export_targets import DirectoryTarget
from harness.ingest_tier import IngestTier, read_status
from harness.namespaces import run_checked
from harness.testbed import Server
from harness.s3_stub import S3Stub, make_error
from test_agent_file_systems import fill_file_system


def write_file(testbed, name, size):
    path = testbed.directory / name
    return path, write_random_file(path, size, size)


def mount_small_disk(testbed):
    """Returns a data directory on a file system of 24 MiB."""
    disk = testbed.make_path("disk")
    disk.mkdir()
    run_checked(["mount", "-t", "tmpfs", "-o", "size=24m", "haul-test", disk])
    testbed.callback(run_checked, ["umount", "--lazy", disk])
    return disk / "data"


def check_refusal(client, exit_code, cause):
    assert client.wait() == exit_code, client.describe()
    assert cause in client.wait_for_event("failed")["error"]


@pytest.mark.privileged
def test_an_admitted_upload_finishes_while_a_later_one_is_refused(testbed):
    tier = IngestTier(testbed, "", is_slow=True, data_directory=mount_small_disk(testbed))
    first_path, first_sha256 = write_file(testbed, "first", 14_000_000)
    second_path, _ = write_file(testbed, "second", 12_000_000)
    first = tier.start_send([first_path])
    first.wait_for_event("committed")
    check_refusal(tier.start_send([second_path], "truck-2"), 75, "disk is full")
    assert first.wait() == 0
    assert tier.servers[0].fetch_sha256("first") == first_sha256


@pytest.mark.privileged
def test_a_size_on_one_disk_is_listed_as_null_until_every_replica_answers(testbed):
    tier = IngestTier(testbed, "", 3,
                      data_directories=[mount_small_disk(testbed) for _ in range(3)])
    entry_server, *full_servers = tier.servers
    client = testbed.start_haul(
        "send", "-", "--name", "stream", "--json", "--network", "udp",
        "--server", entry_server.address, "--credentials", testbed.get_credentials("truck"),
        stdin=subprocess.PIPE, bufsize=0)

    def write_input(size, servers):
        expected_size = read_status(entry_server)["metrics"]["stored_bytes"] + size
        client.popen.stdin.write(os.urandom(size))
        wait_until(lambda: all(read_status(server)["metrics"]["stored_bytes"] >= expected_size
                               for server in servers), f"stored_bytes = {expected_size}")

    def wait_for_row(server):
        return json.loads(wait_until(lambda: server.run_admin("list", "--json").stdout, "a row"))

    write_input(1 << 20, tier.servers)
    client.wait_for_event("committed", lambda event: event["committed_offset"] == 1 << 20)
    for server in full_servers:
        fill_file_system(server.data_directory.parent / "filler")
    write_input(1 << 16, [entry_server])
    client.kill()
    full_servers[0].process.send_signal(signal.SIGSTOP)
    row = wait_for_row(entry_server)
    assert (row["committed_offset"], row["size"], row["replicated"]) == (None, None, False)
    full_servers[0].process.send_signal(signal.SIGCONT)
    for server in reversed(tier.servers):
        offset = wait_until(lambda server=server: wait_for_row(server)["committed_offset"],
                            "a committed_offset")
        assert offset == 1 << 20


@pytest.mark.privileged
def test_eviction_lets_a_small_disk_pass_on_more_than_it_holds(testbed):
    target = DirectoryTarget(testbed)
    tier = IngestTier(testbed, "[export]\n" + target.get_config(),
                      data_directory=mount_small_disk(testbed))
    files = dict(write_file(testbed, str(index), 9_000_000 + index) for index in range(8))
    wait_until(lambda: tier.start_send(files).wait() == 0, "every file to be admitted")
    tier.wait_for_metric("exported_uploads", len(files))
    assert [target.fetch_sha256(key) for key in target.list_keys()] == list(files.values())


@pytest.mark.parametrize("server_count", [1, 3])
def test_the_quota_limits_one_truck_until_its_data_is_freed(testbed, server_count):
    tier = IngestTier(testbed, '[storage]\ntruck_quota = "1MB"\nmax_upload_size = "2MB"\n',
                      server_count)
    first_path, first_sha256 = write_file(testbed, "first", 600_000)
    second_path, second_sha256 = write_file(testbed, "second", 500_000)
    tier.send_files([first_path])
    tier.wait_for_metric("stored_bytes", server_count * 600_000)
    check_refusal(tier.start_send([second_path]), 75, "quota")
    tier.send_files([second_path], "truck-2")
    check_refusal(tier.start_send([write_file(testbed, "large", 2_000_001)[0]], "truck-2"), 1,
                  "max_upload_size")

    assert tier.servers[0].run_admin("remove", "--truck", "truck-1", "--sha256", first_sha256,
                                     "first").returncode == 0
    # A replica repeats its refusal for a short time without asking its store again.
    wait_until(lambda: tier.start_send([second_path]).wait() == 0, "the upload to be admitted")
    assert tier.servers[-1].fetch_sha256("second") == second_sha256


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def test_flipped_bits_give_no_wrong_byte_and_sending_again_repairs_the_file(testbed):
    tier = IngestTier(testbed, "")
    server = tier.servers[0]
    path, sha256 = write_file(testbed, "file", 100_000)
    tier.send_files([path])
    tier.kill()
    for index_path in server.data_directory.glob("index-*"):
        flip_bit(index_path, 25)
    tier.start()
    assert server.fetch_sha256("file") == sha256

    flip_bit(server.data_directory / "data-0000000001", 25)
    result = server.run_admin("get", "--truck", "truck-1", "file")
    assert (result.returncode, result.stdout) == (1, "")
    assert "damaged" in result.stderr
    assert tier.sum_metric("damaged_uploads") == 1
    tier.send_files([path])
    assert server.fetch_sha256("file") == sha256


def test_the_data_directory_of_a_replica_does_not_serve_alone(testbed):
    tier = IngestTier(testbed, "", 3)
    tier.kill()
    replica = tier.servers[0]
    arguments = replica.arguments[:replica.arguments.index("--peer-listen")]
    result = testbed.run_haul("serve", *arguments, timeout_s=20)
    assert result.returncode == 2
    assert "belongs to a cluster" in result.stderr


def test_only_worker_threads_read_and_write_upload_data(testbed):
    tier = IngestTier(testbed, "")
    path, sha256 = write_file(testbed, "file", 20_000_000)
    tier.send_files([path])
    assert tier.servers[0].fetch_sha256("file") == sha256
    byte_counts = {True: 0, False: 0}
    for thread in Path(f"/proc/{tier.servers[0].process.pid}/task").iterdir():
        if not (thread / "io").exists():
            pytest.skip("the kernel has no I/O accounting")
        is_worker = (thread / "comm").read_text().strip() == "haul-disk"
        byte_counts[is_worker] += sum(
            map(int, re.findall(r"^[rw]char: (\d+)", (thread / "io").read_text(), re.MULTILINE)))
    assert byte_counts[True] >= 40_000_000
    assert byte_counts[False] < 2_000_000


def test_a_replica_replaces_a_segment_that_it_cannot_read_and_still_frees_space(testbed):
    tier = IngestTier(testbed, "", 3)
    server = tier.servers[0]
    path, sha256 = write_file(testbed, "file", 100_000)
    tier.send_files([path])
    tier.wait_for_metric("stored_bytes", 3 * 100_000)
    tier.kill()
    # EISDIR needs no privilege, and the store treats it as it does EIO.
    for segment_path in server.data_directory.glob("data-*"):
        segment_path.unlink()
        segment_path.mkdir()

    def get_segment_bytes():
        return sum(segment.stat().st_blocks * 512
                   for segment in server.data_directory.glob("data-*") if segment.is_file())

    tier.start()
    assert server.fetch_sha256("file") == sha256
    wait_until(lambda: get_segment_bytes() >= 100_000, "the replacement segment")
    tier.wait_for_metric("damaged_uploads", 0)
    error_count = tier.sum_metric("disk_errors_total")
    assert server.fetch_sha256("file") == sha256
    assert tier.sum_metric("disk_errors_total") == error_count > 0

    assert server.run_admin("remove", "--truck", "truck-1", "--sha256", sha256,
                            "file").returncode == 0
    wait_until(lambda: get_segment_bytes() == 0, "free space")


def test_replicas_that_are_damaged_in_different_extents_repair_each_other(testbed):
    tier = IngestTier(testbed, '[storage]\nscrub_bytes_per_second = "1GiB"\n', 3)
    path, sha256 = write_file(testbed, "file", 9_000_000)
    tier.send_files([path])
    tier.wait_for_metric("stored_bytes", 3 * 9_000_000)
    tier.kill()
    for index, server in enumerate(tier.servers):
        pattern = path.read_bytes()[500_000 + index * 3_000_000:][:16]
        [(segment, offset)] = [(segment, offset) for segment in server.data_directory.glob("data-*")
                               if (offset := segment.read_bytes().find(pattern)) >= 0]
        flip_bit(segment, offset)
    tier.start()
    assert [server.fetch_sha256("file") for server in tier.servers] == [sha256] * 3
    wait_until(lambda: all("is damaged" in server.process.read_stderr() for server in tier.servers),
               "each server to find its damage")
    wait_until(lambda: tier.sum_metric("cluster_repaired_bytes_total"), "a repair")
    tier.wait_for_metric("damaged_uploads", 0)
    assert tier.sum_metric("stored_bytes") == 3 * 9_000_000


def test_nothing_is_saved_or_denied_after_the_data_directory_is_deleted(testbed):
    tier = IngestTier(testbed, "")
    server = tier.servers[0]
    tier.send_files([write_file(testbed, "first", 1000)[0]])
    shutil.rmtree(server.data_directory)
    client = tier.start_send([write_file(testbed, "second", 1000)[0]])
    wait_until(lambda: "was deleted" in server.run_admin("status").stdout, "the cause")
    assert server.run_admin("get", "--truck", "truck-1", "first").returncode == 75
    assert client.popen.poll() in (None, 75)
    assert not client.read_events("committed")


def wait_for_marker(testbed):
    return wait_until(lambda: next(testbed.directory.rglob(".data-directory-" + "?" * 16), None),
                      "the marker")


def test_a_directory_that_was_deleted_or_replaced_between_two_starts_denies_no_file(testbed):
    tier = IngestTier(testbed, "")
    server = tier.servers[0]
    tier.send_files([write_file(testbed, "first", 1000)[0]])
    marker_path = wait_for_marker(testbed)
    tier.kill()
    old_directory = server.data_directory.rename(testbed.make_path("old"))
    tier.start()
    result = server.run_admin("get", "--truck", "truck-1", "first")
    assert result.returncode == 75
    assert "was deleted or replaced" in result.stderr
    assert f"rm {marker_path}" in server.run_admin("status").stdout

    tier.kill()
    marker_path.unlink()
    tier.start()
    assert server.run_admin("get", "--truck", "truck-1", "first").returncode == 3
    tier.send_files([write_file(testbed, "second", 1000)[0]])
    wait_for_marker(testbed)
    tier.kill()
    shutil.rmtree(server.data_directory)
    old_directory.rename(server.data_directory)
    server.start()
    result = server.run_admin("get", "--truck", "truck-1", "second")
    assert result.returncode == 75
    assert "holds another store" in result.stderr


@pytest.mark.privileged
def test_a_disk_that_is_no_longer_mounted_is_noticed_without_fstab(testbed):
    disk = testbed.make_path("disk")
    disk.mkdir()
    server = Server(testbed, data_directory=disk / "data")
    process = testbed.start_process("serve", [
        "unshare", "--mount", "sh", "-c", f'mount -t tmpfs haul-test {disk} && exec "$@"', "sh",
        testbed.binary, "serve", *server.arguments])
    wait_for_marker(testbed)
    process.kill()
    server.start()
    status = server.run_admin("status")
    assert f"was on {disk}, which is not mounted" in status.stdout
    assert not list(server.data_directory.glob("index-*"))


def test_a_truncated_journal_gives_no_answer_until_the_loss_is_accepted(testbed):
    tier = IngestTier(testbed, "")
    server = tier.servers[0]
    first_path, first_sha256 = write_file(testbed, "first", 1000)
    tier.send_files([first_path])
    journal_path = max(server.data_directory.glob("index-journal-*"))
    used_size = len(journal_path.read_bytes().rstrip(b"\0"))
    tier.send_files([write_file(testbed, "second", 1000)[0]])
    tier.kill()
    os.truncate(journal_path, used_size + -used_size % 4096)
    server.start()
    result = server.run_admin("get", "--truck", "truck-1", "second")
    assert result.returncode == 75
    assert "was truncated" in result.stderr

    log = server.process.wait_for_log("`truncate -s")
    tier.kill()
    size, name = re.search(r"`truncate -s (\d+) (\S+)`", log).groups()
    os.truncate(server.data_directory / name, int(size))
    tier.start()
    assert server.fetch_sha256("first") == first_sha256


@pytest.mark.privileged
def test_a_server_does_not_start_under_a_disk_that_is_not_mounted(testbed):
    disk = testbed.make_path("disk")
    disk.mkdir()
    fstab_path = testbed.make_path("fstab")
    fstab_path.write_text(f"haul-test {disk} tmpfs defaults 0 0\n")
    server = Server(testbed, data_directory=disk / "data")

    def start_after(command):
        return testbed.start_process("serve", [
            "unshare", "--mount", "sh", "-c",
            f'mount --bind {fstab_path} /etc/fstab && {command} && exec "$@"', "sh",
            testbed.binary, "serve", *server.arguments])

    process = start_after("true")
    assert process.wait() == 75
    assert "is not mounted" in process.read_stderr()
    assert not server.data_directory.exists()
    process = start_after(f"mount {disk}")
    process.wait_while_running(lambda: process.is_listening(server.admin_port), "the listener")


@pytest.mark.privileged
def test_a_disk_without_a_free_block_is_logged_and_still_evicts(testbed):
    data_directory = mount_small_disk(testbed)
    tier = IngestTier(testbed, "", data_directory=data_directory)
    path, sha256 = write_file(testbed, "file", 9_000_000)
    tier.send_files([path])
    tier.kill()
    with pytest.raises(OSError, match="No space left"):
        data_directory.with_name("filler").write_bytes(bytes(24 << 20))
    tier.config_path.write_text("[export]\n" + DirectoryTarget(testbed).get_config())
    tier.start()
    tier.wait_for_metric("stored_bytes", 0)
    assert tier.servers[0].fetch_sha256("file") == sha256
    tier.servers[0].process.wait_for_log("No space left")


def test_a_disk_that_fills_during_an_outage_of_s3_is_freed_after_it(testbed):
    data_directory, stub = mount_small_disk(testbed), S3Stub(testbed)
    tier = IngestTier(testbed, stub.get_config(), data_directory=data_directory)
    stub.intercept_request = lambda request: make_error(503, "ServiceUnavailable")
    tier.send_files([write_file(testbed, str(index), 900_000)[0] for index in range(10)])
    tier.kill()
    with pytest.raises(OSError, match="No space left"):
        data_directory.with_name("filler").write_bytes(bytes(24 << 20))
    stub.intercept_request = lambda request: None
    tier.start()
    tier.wait_for_metric("stored_bytes", 0)
    assert len(stub.list_keys()) == 10


def test_commits_that_a_wiped_disk_lost_are_logged_and_counted(testbed):
    tier = IngestTier(testbed, "", is_slow=True)
    server = tier.servers[0]
    path, sha256 = write_file(testbed, "file", 5_000_000)
    client = tier.start_send([path])
    client.wait_for_event("committed")
    tier.kill()
    shutil.rmtree(server.data_directory)
    tier.start()
    assert client.wait() == 0
    assert server.fetch_sha256("file") == sha256
    server.process.wait_for_log("although its truck was told")
    assert tier.sum_metric("cluster_lost_uploads_total") > 0
