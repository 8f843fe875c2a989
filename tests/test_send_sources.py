"""`haul send` with inputs and outputs that change, misreport their size, block or are closed."""

import hashlib
import os
import signal
import subprocess

import pytest

from harness import open_route, wait_until, write_random_file
from harness.ingest_tier import list_uploads
from harness.monitoring import MonitoredServer


def start_send_in_shell(route, redirection, *arguments):
    testbed = route.testbed
    return testbed.start_process("send", [
        "sh", "-c", f'exec "$@" {redirection}', "sh", testbed.binary, "send",
        *route.client_arguments, "--credentials", testbed.get_credentials("truck"), *arguments])


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_change_after_the_last_read_fails(testbed, is_renamed):
    route = open_route(testbed, "udp", {"paths": [{"name": "modem", "rate_mbit": 0.4}]})
    path = testbed.directory / "clip.mp4"
    write_random_file(path, 250_000)  # One block, which is loaded before any byte is committed.
    client = route.start_send(path)
    client.wait_for_event("committed")
    client.popen.send_signal(signal.SIGSTOP)
    write_random_file(path, 260_000)
    if is_renamed:
        path.rename(path.with_suffix(".1"))
    client.popen.send_signal(signal.SIGCONT)
    assert client.wait() == 1
    assert "during its upload" in client.wait_for_event("failed")["error"]
    assert not client.read_events("completed")


def test_a_file_with_bytes_beyond_its_size_is_refused(testbed):
    route = open_route(testbed)
    client = route.start_send("/proc/version")
    assert client.wait() == 1
    assert "bytes beyond its size=0" in client.read_stderr()
    assert route.server.run_admin("get", "--truck", "truck-1", "version").returncode == 3


def test_closed_standard_input_fails(testbed):
    client = start_send_in_shell(open_route(testbed), "<&-", "--name", "log", "-")
    assert client.wait() == 1
    assert "cannot read standard input" in client.read_stderr()


@pytest.mark.parametrize("redirection", [">&-", ">/dev/full"])
def test_events_that_cannot_be_written_fail_the_command(testbed, redirection):
    path = testbed.directory / "clip.mp4"
    write_random_file(path, 1000)
    client = start_send_in_shell(open_route(testbed), redirection, "--json", path)
    assert client.wait() == 1
    assert "stdout" in client.read_stderr()


@pytest.mark.privileged
def test_an_unresponsive_mount_fails_at_the_deadline(testbed):
    route = open_route(testbed)
    directory = testbed.make_path("mount")
    directory.mkdir()
    # No daemon reads this descriptor, so each request blocks. The mount is private to the client.
    descriptor = os.open("/dev/fuse", os.O_RDWR)
    testbed.callback(os.close, descriptor)
    client = testbed.start_process("send", [
        "unshare", "--mount", "sh", "-ec",
        f"mount -i -t fuse -o fd=0,rootmode=40000,user_id=0,group_id=0 blocked {directory}; "
        'exec "$@"', "sh", testbed.binary, "send", *route.client_arguments,
        "--credentials", testbed.get_credentials("truck"), directory / "clip.mp4"],
        stdin=descriptor)
    assert client.wait(timeout_s=120) == 75
    assert "has answered no read for 61 s" in client.read_stderr()


def test_standard_input_waits_for_the_server_that_has_its_prefix(testbed):
    servers = [MonitoredServer(testbed) for _ in range(2)]
    client = testbed.start_haul(
        "send", "--network", "udp", "--server", ",".join(server.address for server in servers),
        "--credentials", testbed.get_credentials("truck"), "--json", "--name", "log", "-",
        stdin=subprocess.PIPE)
    block = os.urandom(2_000_000)
    client.popen.stdin.write(block)
    client.popen.stdin.flush()
    wait_until(lambda: any(event["committed_offset"] == len(block)
                           for event in client.read_events("committed")), "the commit")
    server, other_server = sorted(servers, key=lambda candidate: not list_uploads(candidate))
    server.process.popen.send_signal(signal.SIGSTOP)
    client.popen.stdin.write(block)
    client.popen.stdin.close()
    wait_until(lambda: other_server.fetch_metrics()['uploads_total{event="opened"}'], "the move")
    server.process.popen.send_signal(signal.SIGCONT)
    assert client.wait() == 0, client.describe()
    assert server.fetch_sha256("log") == hashlib.sha256(block * 2).hexdigest()


def test_brackets_and_plus_signs_are_part_of_a_path(testbed):
    route = open_route(testbed)
    hashes = {name: write_random_file(testbed.directory / name, size)
              for size, name in enumerate(("[a,b]", "++", "a", "b"))}
    client = route.start_client("send", "--json", "[a,b]", "++", cwd=testbed.directory)
    assert client.wait() == 0, client.describe()
    assert {event["name"]: event["sha256"] for event in client.read_events("completed")} == {
        name: hashes[name] for name in ("[a,b]", "++")}
