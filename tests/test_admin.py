"""`haul get`, `list`, `remove` and `status`, and the roles that may use them."""

import hashlib
import http.client
import json
import os
import re
import ssl
import time
from datetime import datetime

import pytest

from harness import reserve_port, wait_until
from harness.monitoring import MonitoredServer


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
    assert re.search(f'operator "operator-1" .* removal .* {second}', server.process.read_stderr())
    server.save_file(seed=2)
    assert server.fetch_sha256("file.bin") == second


def test_committed_prefix_needs_partial(server):
    client = server.start_slow_send()
    client.kill()
    reported_offset = client.read_events("committed")[-1]["committed_offset"]
    assert server.run_admin("get", "--truck", "truck-1", "slow.bin").returncode == 3
    result = server.run_admin("get", "--truck", "truck-1", "--partial", "slow.bin")
    assert result.returncode == 0
    assert len(result.stdout) >= reported_offset and set(result.stdout) == {"\0"}
    [entry] = list_uploads(server)
    assert not entry["complete"] and reported_offset <= entry["committed_offset"] < entry["size"]
    assert " partial " in server.run_admin("list").stdout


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


def post_status_call(server, credentials):
    """Calls the admin API without the client's own check of its role."""
    context = ssl.create_default_context(cafile=server.testbed.authority_directory / "ca.pem")
    context.check_hostname = False
    if credentials:
        context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
    connection = http.client.HTTPSConnection("127.0.0.1", server.admin_port, context=context)
    try:
        connection.request("POST", "/v1/status")
        return connection.getresponse().status
    finally:
        connection.close()


def test_admin_api_admits_only_operators(server):
    testbed = server.testbed
    assert post_status_call(server, testbed.get_credentials("operator")) == 200
    for credentials in (testbed.get_credentials("truck"), testbed.get_credentials("server"), None):
        with pytest.raises(ssl.SSLError, match="ALERT"):
            post_status_call(server, credentials)
    connection = http.client.HTTPConnection(server.metrics_address)
    connection.request("POST", "/v1/status")
    assert connection.getresponse().status == 404
    connection.close()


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
    assert re.search(r"^truck-1 +\d+ s ago +[1-9] +1 files", text, re.MULTILINE)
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
