"""`haul get`, `list`, `remove` and `status`, and the roles that may use them."""

import hashlib
import json
import os
import re
import subprocess
import time
from datetime import datetime

import pytest

from harness import compute_sha256, open_route, reserve_port, wait_until
from harness.agents import Agent
from harness.monitoring import MonitoredServer, generate_slow_content


@pytest.fixture
def server(testbed):
    return MonitoredServer(testbed)


def list_uploads(server, *arguments):
    result = server.run_admin("list", "--json", *arguments)
    assert result.returncode == 0, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


def test_get_returns_the_version_completed_last_or_the_one_named(server):
    first = server.save_file(size=70_000_000, seed=1)
    second = server.save_file(seed=2)
    assert server.fetch_sha256("file.bin") == second
    assert server.fetch_sha256("file.bin", "--sha256", first.upper()) == first
    server.save_file(size=70_000_000, seed=1)
    assert server.fetch_sha256("file.bin") == first
    assert len(list_uploads(server)) == 2


def test_remove_deletes_one_version_and_allows_it_to_be_sent_again(server):
    first, second = server.save_file(seed=1), server.save_file(seed=2)
    arguments = ["--truck", "truck-1", "--sha256", second, "file.bin"]
    assert server.run_admin("remove", *arguments).returncode == 0
    assert server.run_admin("get", *arguments).returncode == 3
    assert server.run_admin("remove", *arguments).returncode == 3
    assert server.fetch_sha256("file.bin") == first
    log = server.process.wait_for_log(" removal ")
    assert re.search(f'operator "operator-1" .* removal .* {second}', log)
    server.save_file(seed=2)
    assert server.fetch_sha256("file.bin") == second


def test_committed_prefix_needs_partial(server):
    client = server.start_slow_send()
    client.kill()
    reported_offset = client.read_events("committed")[-1]["committed_offset"]
    assert server.run_admin("get", "--truck", "truck-1", "slow.bin").returncode == 3
    reader = server.testbed.start_haul("get", *server.get_admin_arguments(), "--truck", "truck-1",
                                       "--partial", "slow.bin")
    assert reader.wait() == 0
    prefix = reader.stdout_path.read_bytes()
    assert len(prefix) >= reported_offset and prefix == generate_slow_content(len(prefix))
    [entry] = list_uploads(server)
    assert not entry["complete"] and reported_offset <= entry["committed_offset"] < entry["size"]
    assert " partial " in server.run_admin("list").stdout


def test_get_is_unavailable_if_its_version_is_removed_and_sent_again(server):
    path = server.testbed.make_path("clip")
    path.write_bytes(os.urandom(96 << 20))
    sha256 = server.start_send(path).wait_for_event("completed")["sha256"]
    [entry] = list_uploads(server)
    arguments = ["--truck", "truck-1", "--sha256", sha256, entry["name"]]
    reader = server.testbed.start_haul("get", *server.get_admin_arguments(), "--truck", "truck-1",
                                       entry["name"], stdout=subprocess.PIPE)
    with reader.popen.stdout as output:
        output.read(1)  # The full pipe then delays the requests for the last ranges.
        assert server.run_admin("remove", *arguments).returncode == 0
        emulator = server.testbed.start_udp_emulator(
            {"paths": [{"name": "path", "rate_mbit": 4, "rtt_ms": 10}]}, [server.address])
        client = server.start_send(path, "--interface", emulator.get_udp_interfaces(),
                                   address=emulator.servers[0])
        client.wait_for_event("committed", lambda event: event["committed_offset"] > 0)
        client.kill()
        output.read()
    assert reader.wait() in (3, 75), reader.read_stderr()


def test_names_stay_text(server):
    names = ["-n", "a b", "line\nbreak", "\x1b[31m", "x" * 255, os.fsdecode(b"\xff\xfe"), '"ü"']
    credentials = server.testbed.get_credentials("truck", 'LKW "7", Köln')
    digests = {name: server.save_file(name, seed=index, credentials=credentials)
               for index, name in enumerate(names)}
    for name, digest in digests.items():
        assert server.fetch_sha256(name, truck='LKW "7", Köln') == digest
    listed = {os.fsdecode(bytes.fromhex(entry["name_hex"])) if "name_hex" in entry
              else entry["name"]: entry["sha256"] for entry in list_uploads(server)}
    assert listed == digests
    table = server.run_admin("list").stdout
    assert len(table.splitlines()) == 1 + len(names) and "\x1b" not in table
    assert 'truck_backlog_files{truck="LKW \\"7\\", Köln"}' in server.fetch_metrics()


def test_list_spans_pages(server):
    directory = server.testbed.make_path("files")
    directory.mkdir()
    names = [f"{index:04}" for index in range(2100)]
    for name in names:
        (directory / name).write_text(name)
    assert server.start_send(*directory.iterdir()).wait() == 0
    assert [entry["name"] for entry in list_uploads(server)] == names


def test_trucks_cannot_affect_each_others_files(server):
    other_credentials = server.testbed.get_credentials("truck", "truck-2")
    digest = server.save_file(size=500_000)
    assert server.run_admin("get", "--truck", "truck-2", "file.bin").returncode == 3
    # A resume offset above 0 would reveal that another truck has this content.
    client = server.send_file(size=500_000, credentials=other_credentials)
    assert client.wait_for_event("opened")["committed_offset"] == 0
    other_digest = server.save_file(seed=2, credentials=other_credentials)
    assert server.fetch_sha256("file.bin") == digest
    assert server.fetch_sha256("file.bin", truck="truck-2") == other_digest
    assert [entry["sha256"] for entry in list_uploads(server, "--truck", "truck-1")] == [digest]


def test_upload_id_selects_one_of_two_versions_with_equal_content(testbed):
    agent = Agent(open_route(testbed, "udp", {"paths": [{"name": "a"}]}))
    server = agent.route.server
    for _ in range(3):
        (agent.spool / "equal.log").write_text("content")
        os.utime(agent.spool / "equal.log", (1e9, 1e9))
        assert agent.start("--once").wait() == 0
    removed, *remaining = list_uploads(server)
    selection = ["--truck", "truck-1", "equal.log"]
    assert server.fetch_sha256("equal.log", "--upload-id",
                               removed["upload_id"].upper()) == removed["sha256"]
    for command, exit_code in [("remove", 0), ("get", 3)]:
        result = server.run_admin(command, *selection, "--upload-id", removed["upload_id"])
        assert result.returncode == exit_code
    assert list_uploads(server) == remaining and len(remaining) == 2
    assert server.run_admin("remove", *selection, "--sha256", removed["sha256"]).returncode == 0
    assert list_uploads(server) == []


def test_list_filters_by_prefix_and_modification_time(server):
    times = {"can-1": "2026-03-01T14:01:59.5Z", "can-2": "2026-03-01T14:02:00Z",
             "video": "2026-03-02T00:00:00Z"}
    for name, text in times.items():
        path = server.testbed.directory / name
        path.write_text(name)
        os.utime(path, (0, datetime.fromisoformat(text).timestamp()))
        assert server.start_send(path).wait() == 0
    for entry in list_uploads(server):
        assert entry["modification_time"] == times[entry["name"]]
        assert abs(datetime.fromisoformat(entry["completion_time"]).timestamp() - time.time()) < 600
    for arguments, expected_names in [
            (["--prefix", "can-"], ["can-1", "can-2"]),
            (["--prefix", "v", "--truck", "truck-1"], ["video"]),
            (["--since", "2026-03-01T15:02+01:00"], ["can-2", "video"]),
            (["--since", "2026-03-01T14:02:00Z", "--until", "2026-03-01T23:45Z"], ["can-2"]),
            (["--since", "2026-03-01T23:45Z", "--until", "2026-03-01T23:45:01Z"], ["video"])]:
        assert [entry["name"] for entry in list_uploads(server, *arguments)] == expected_names
    assert "2026-03-01T14:01:59Z  can-1" in server.run_admin("list").stdout
    result = server.run_admin("list", "--since", "2026-03-01T14:02:00")
    assert result.returncode == 2 and "--since" in result.stderr


def start_follower(server):
    follower = server.testbed.start_haul("get", *server.get_admin_arguments(), "--truck", "truck-1",
                                         "--follow", "slow.bin")
    follower.wait_while_running(lambda: follower.stdout_path.stat().st_size, "the first bytes")
    return follower


def test_follow_streams_the_newest_version_through_a_server_restart(server):
    server.save_file("slow.bin")
    client = server.start_slow_send(size=30_000_000)
    follower = start_follower(server)
    client.kill()
    server.process.kill()
    server.start()
    assert follower.is_running()
    path = server.testbed.directory / "slow.bin"
    path.write_bytes(generate_slow_content(30_000_000))
    assert server.start_send(path).wait() == 0
    assert follower.wait() == 0
    assert compute_sha256(follower.stdout_path) == compute_sha256(path)


def test_follow_ends_when_its_upload_is_superseded_or_removed(server):
    server.start_slow_send().kill()
    follower = start_follower(server)
    server.save_file("slow.bin")
    assert follower.wait() == 1 and "newer upload" in follower.read_stderr()
    server.start_slow_send(size=50_000_000).kill()
    follower = start_follower(server)
    [entry] = (entry for entry in list_uploads(server) if entry["size"] == 50_000_000)
    server.run_admin("remove", "--truck", "truck-1", "--upload-id", entry["upload_id"], "slow.bin")
    assert follower.wait() == 3


def test_admin_accepts_a_host_name(server):
    operator = server.testbed.get_credentials("operator")
    for address, exit_code in [(f"localhost:{server.admin_port}", 0), ("localhost", 2),
                               ("localhost:99999", 2), (f"localhost/a:{server.admin_port}", 2)]:
        result = server.testbed.run_haul("status", "--admin", address, "--credentials", operator)
        assert result.returncode == exit_code, result.stderr


@pytest.mark.parametrize("role", ["operator", "server"])
def test_only_trucks_upload(server, role):
    client = server.send_file(credentials=server.testbed.get_credentials(role))
    assert client.wait() == 2 and f"role {role}, expected truck" in client.read_stderr()


def test_status_describes_the_server_and_its_trucks(server):
    server.save_file(credentials=server.testbed.get_credentials("truck", "parked"))
    server.start_slow_send(path_count=2)
    server.wait_for_metric('truck_backlog_files{truck="truck-1"}')
    status = server.fetch_status()
    assert (status["name"], status["ready"]) == ("server-1", True)
    assert status["metrics"]["stored_uploads"] == {"complete": 1, "partial": 1}
    parked, busy = status["trucks"]
    assert (parked["name"], parked["connection_count"]) == ("parked", 0)
    assert (parked["backlog_file_count"], parked["backlog_bytes"]) == (0, 0)
    assert sum(link["sent_bytes"] for link in parked["links"]) > 1000
    assert busy["connection_count"] >= 1 and busy["backlog_file_count"] == 1
    assert [link["name"] for link in busy["links"]] == ["path0", "path1"]
    text = server.run_admin("status").stdout
    assert re.search(r"^truck-1 +\d+ s ago +[1-9] +1 file,", text, re.MULTILINE)
    assert re.search(r"^parked +\d+ s ago", text, re.MULTILINE)


def test_exit_codes(server):
    testbed = server.testbed
    digest = hashlib.sha256().hexdigest()
    operator = testbed.get_credentials("operator")
    for arguments in (["get", "--truck", "truck-1", "a"], ["list"], ["status"],
                      ["remove", "--truck", "truck-1", "--sha256", digest, "a"]):
        address = f"127.0.0.1:{reserve_port()}"
        result = testbed.run_haul(*arguments, "--admin", address, "--credentials", operator)
        assert result.returncode == 75 and address in result.stderr
        result = testbed.run_haul(*arguments, "--admin", server.admin_address,
                                  "--credentials", testbed.get_credentials("truck"))
        assert result.returncode == 2 and "expected operator" in result.stderr
    result = server.run_admin("get", "--truck", "truck-1", "absent")
    assert (result.returncode, result.stdout) == (3, "") and "absent" in result.stderr
    assert server.run_admin("get", "--truck", "truck-1", "--sha256", "abc", "a").returncode == 2
    assert server.run_admin("remove", "--truck", "truck-1", "a").returncode == 2
    assert server.run_admin("list", "--truck", "unknown", "--json").stdout == ""
    server.save_file(size=100_000)
    with open("/dev/full", "wb") as full_device:
        result = testbed.run_haul("get", *server.get_admin_arguments(), "--truck", "truck-1",
                                  "file.bin", stdout=full_device)
    assert result.returncode == 1 and "No space left" in result.stderr


def test_every_command_has_help_with_an_example(testbed):
    assert re.fullmatch(r"haul \d+\.\d+\.\d+\n", testbed.run_haul("--version").stdout)
    commands = [[]]
    for command in commands:
        result = testbed.run_haul(*command, "--help")
        assert result.returncode == 0
        assert not command or re.search(r"Example:\n.*haul ", result.stdout), command
        section = result.stdout.partition("Subcommands:\n")[2].partition("\n\n")[0]
        commands += [[*command, name] for name in re.findall(r"^  (\S+)", section, re.MULTILINE)]
    assert ["credentials", "issue"] in commands


def test_dead_connection_is_not_a_contact(server):
    server.start_slow_send().kill()

    def get_silence_s():
        [truck] = server.fetch_status()["trucks"]
        assert truck["connection_count"] > 0
        return time.time() - datetime.fromisoformat(truck["last_contact"]).timestamp()
    wait_until(lambda: get_silence_s() > 3, "the last contact to age")
