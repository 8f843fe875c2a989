"""`haul send` against a real server: events, exit codes, resumption and fallback."""

import os
import pty
import signal
import subprocess

import pytest

from harness import open_route, reserve_port, run_workload, write_random_file
from harness.monitoring import MonitoredServer
from harness.namespaces import run_checked

SLOW_WORKLOAD = {"paths": [{"name": "a", "rate_mbit": 12}, {"name": "b", "rate_mbit": 6}]}
STRIP = {"type": "strip_options"}


def start_slow_upload(testbed, network="udp"):
    """Returns after the first commit of an upload that takes about 3 s."""
    route = open_route(testbed, network, SLOW_WORKLOAD)
    path = testbed.directory / "clip.mp4"
    sha256 = write_random_file(path, 6_000_000)
    client = route.start_send(path)
    client.wait_for_event("committed")
    return route, path, sha256, client


def test_saves_files_of_all_sizes_and_succeeds_again(testbed, network):
    route = open_route(testbed, network)
    sizes = {"empty": 0, "one byte": 1, "-leading dash": 262_145, "large": 20_000_000}
    hashes = {name: write_random_file(testbed.directory / name, size)
              for name, size in sizes.items()}
    for is_repeat in (False, True):
        client = route.start_send(*(testbed.directory / name for name in sizes))
        assert client.wait() == 0, client.describe()
        completions = client.read_events("completed")
        assert {event["name"]: event["sha256"] for event in completions} == hashes
        assert {event["name"]: event["committed_offset"] for event in completions} == sizes
        assert {event["name"]: event["committed_offset"] for event in client.read_events("opened")
                } == {name: size if is_repeat else 0 for name, size in sizes.items()}
    assert {name: route.server.fetch_sha256(name) for name in sizes} == hashes


def test_saves_more_files_than_it_may_queue(testbed):
    route = open_route(testbed)
    paths = [testbed.directory / "files" / str(index) for index in range(1200)]
    hashes = {path.name: write_random_file(path, 100, index) for index, path in enumerate(paths)}
    client = route.start_send(*paths)
    assert client.wait() == 0, client.describe()
    assert {event["name"]: event["sha256"] for event in client.read_events("completed")} == hashes


def test_resumes_after_the_server_is_killed(testbed, network):
    route, path, sha256, client = start_slow_upload(testbed, network)
    route.server.process.kill()
    route.server.start()
    assert client.wait() == 0, client.describe()
    offsets = [event["committed_offset"] for event in client.read_events()]
    assert offsets == sorted(offsets)
    assert client.read_events("opened")[-1]["committed_offset"] > 0
    assert route.server.fetch_sha256(path.name) == sha256


def test_resumes_after_the_client_is_killed(testbed):
    route, path, sha256, client = start_slow_upload(testbed)
    client.kill()
    second_client = route.start_send(path)
    assert second_client.wait() == 0, second_client.describe()
    assert (second_client.read_events("opened")[0]["committed_offset"]
            >= client.read_events("committed")[-1]["committed_offset"])
    assert route.server.fetch_sha256(path.name) == sha256


def test_a_source_that_changes_fails_and_is_never_completed(testbed):
    route = open_route(testbed, "udp", SLOW_WORKLOAD)
    path = testbed.directory / "clip.mp4"
    write_random_file(path, 30_000_000)
    client = route.start_send(path)
    client.wait_for_event("committed")
    with path.open("r+b") as file:
        file.seek(29_000_000)
        file.write(b"changed")
    assert client.wait() == 1
    assert "changed during its upload" in client.wait_for_event("failed")["error"]
    assert route.server.run_admin("get", "--truck", "truck-1", path.name).returncode == 3


def test_two_files_with_one_base_name_are_refused(testbed):
    route = open_route(testbed)
    paths = [testbed.directory / camera / "clip.mp4" for camera in ("front", "rear")]
    for path in paths:
        path.parent.mkdir()
        write_random_file(path, 1000)
    client = route.start_send(*paths)
    assert client.wait() == 2
    assert all(str(path) in client.read_stderr() for path in paths)
    assert client.read_events("opened") == []


def test_a_missing_file_exits_with_3_and_the_others_are_saved(testbed):
    route = open_route(testbed)
    sha256 = write_random_file(testbed.directory / "present", 1000)
    client = route.start_send(testbed.directory / "absent", testbed.directory / "present")
    assert client.wait() == 3
    assert 'absent": No such file or directory' in client.read_stderr()
    assert [event["name"] for event in client.read_events("failed")] == ["absent"]
    assert route.server.fetch_sha256("present") == sha256


def test_a_name_that_is_not_utf8_gives_valid_json(testbed):
    route = open_route(testbed)
    path = testbed.directory / os.fsdecode(b"line\nbreak\xff")
    sha256 = write_random_file(path, 10)
    client = route.start_send(path)
    assert client.wait() == 0, client.describe()
    assert client.wait_for_event("completed")["name"] == "line\nbreak\ufffd"
    assert route.server.fetch_sha256(path.name) == sha256


def test_another_authority_exits_with_1(testbed):
    route = open_route(testbed)
    authority, credentials = testbed.make_path("authority"), testbed.make_path("credentials")
    testbed.run_haul("credentials", "init", "--dir", authority)
    testbed.run_haul("credentials", "issue", "--dir", authority, "--role", "truck",
                     "--name", "truck-1", "--output", credentials)
    write_random_file(testbed.directory / "file", 10)
    client = route.start_send(testbed.directory / "file", credentials=credentials)
    assert client.wait(30) == 1
    assert "certificate" in client.read_stderr()


def test_operator_credentials_exit_with_2(testbed):
    result = testbed.run_haul("send", "file", "--network", "udp", "--server", "127.0.0.1:1",
                              "--credentials", testbed.get_credentials("operator"))
    assert result.returncode == 2
    assert "role" in result.stderr


def test_an_unreachable_server_exits_with_75_for_every_file(testbed):
    paths = [testbed.directory / "files" / str(index) for index in range(600)]
    for path in paths:
        write_random_file(path, 1)
    client = testbed.start_haul("send", *paths, "--json", "--network", "udp",
                                "--server", f"127.0.0.1:{reserve_port()}",
                                "--credentials", testbed.get_credentials("truck"))
    assert client.wait(110) == 75
    assert len(client.read_events("failed")) == len(paths)
    assert "is unreachable on every path" in client.read_stderr()


@pytest.mark.privileged
def test_a_full_disk_exits_with_75_and_smaller_files_are_saved(testbed):
    disk = testbed.make_path("disk")
    disk.mkdir()
    run_checked(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", disk])
    testbed.callback(run_checked, ["umount", "--lazy", disk])
    server = testbed.start_server(data_directory=disk / "data")
    write_random_file(testbed.directory / "large", 40_000_000)
    sha256 = write_random_file(testbed.directory / "small", 1000)
    result = testbed.run_haul("send", testbed.directory / "large", testbed.directory / "small",
                              "--network", "udp", "--server", server.address,
                              "--credentials", testbed.get_credentials("truck"))
    assert result.returncode == 75
    assert "disk" in result.stderr
    assert server.fetch_sha256("small") == sha256


def test_a_terminal_shows_the_progress_and_each_path(testbed):
    route = open_route(testbed, "udp", SLOW_WORKLOAD)
    write_random_file(testbed.directory / "file", 3_000_000)
    controller, terminal = pty.openpty()
    testbed.callback(os.close, controller)
    client = testbed.start_haul("send", testbed.directory / "file", *route.client_arguments,
                                "--credentials", testbed.get_credentials("truck"), stderr=terminal)
    os.close(terminal)
    screen = subprocess.run(["cat"], stdin=controller, capture_output=True, text=True).stdout
    assert client.wait() == 0
    assert "of 3.0 MB, 0/1 files, ETA" in screen
    assert {"a", "b"} <= {line.split()[0] for line in screen.splitlines() if " subflow " in line}
    assert client.read_stdout().startswith("saved file (3.0 MB, sha256 ")


def test_continues_on_the_second_server_when_the_first_is_paused(testbed):
    servers = [testbed.start_server(), testbed.start_server()]
    emulator = testbed.start_udp_emulator(SLOW_WORKLOAD, [server.address for server in servers])
    sha256 = write_random_file(testbed.directory / "file", 4_000_000)
    client = testbed.start_haul(
        "send", testbed.directory / "file", "--json", "--network", "udp",
        "--server", ",".join(emulator.servers), "--interface", emulator.get_udp_interfaces(),
        "--credentials", testbed.get_credentials("truck"))
    index = emulator.servers.index(client.wait_for_event("committed")["server"])
    servers[index].process.send_signal(signal.SIGSTOP)
    assert client.wait() == 0, client.describe()
    assert servers[1 - index].fetch_sha256("file") == sha256


@pytest.mark.parametrize("paths, open_count", [
    pytest.param([{"name": "a", "middleboxes": [STRIP], "outages": [{"at_s": 1, "for_s": None}]},
                  {"name": "b", "rate_mbit": 15, "rtt_ms": 60, "middleboxes": [STRIP]}],
                 1, id="outage_after_fallback"),
    pytest.param([{"name": "a", "rate_mbit": 10},
                  {"name": "b", "rate_mbit": 10, "middleboxes": [{
                      "type": "rewrite_payload", "mode": "swap_words", "probability": 0.02,
                      "from_s": 0.5}]}], 2, id="swapped_words"),
])
def test_continues_on_another_connection(testbed, network, paths, open_count):
    result = run_workload(testbed, {"upload_bytes": 5_000_000, "paths": paths}, network)
    assert result.is_intact, result.client.describe()
    assert len(result.client.read_events("opened")) == open_count


def test_a_reconnect_resumes_the_tls_session(testbed):
    server = MonitoredServer(testbed)
    middleboxes = [STRIP, {"type": "inject_reset", "at_s": 2}]
    emulator = testbed.start_udp_emulator(
        {"paths": [{"name": "a", "rate_mbit": 8, "middleboxes": middleboxes}]}, [server.address])
    sha256 = write_random_file(testbed.directory / "file", 3_000_000)
    result = testbed.run_haul(
        "send", testbed.directory / "file", "--network", "udp", "--server", emulator.servers[0],
        "--interface", emulator.get_udp_interfaces(),
        "--credentials", testbed.get_credentials("truck"))
    assert result.returncode == 0, result.stderr
    assert server.fetch_sha256("file") == sha256
    server.wait_for_metric('handshakes_total{result="resumed"}')


def test_the_library_example_saves_a_file(testbed):
    server = testbed.start_server()
    sha256 = write_random_file(testbed.directory / "file", 1_000_000)
    command = [testbed.binary.parent / "upload_example", server.address,
               testbed.get_credentials("truck")]
    example = testbed.start_process("example", [*command, testbed.directory / "file"])
    assert example.wait() == 0, example.describe()
    assert example.read_stdout().endswith(f"saved file with SHA-256 {sha256}\n")
    assert server.fetch_sha256("file") == sha256
    assert testbed.start_process("example", [*command, testbed.directory / "absent"]).wait() == 3
