"""`haul emulate` with other programs than haul as its endpoints."""

import json
import socket
import struct
import time

import pytest

from harness import REPOSITORY_ROOT

ONE_PATH = {"paths": [{"name": "modem"}]}


def build_packet(source, destination, payload=b""):
    """An IPv4 TCP packet without checksums, which a path without middleboxes ignores."""
    ip_header = struct.pack("!BBHIBBH4s4s", 0x45, 0, 40 + len(payload), 0, 64, 6, 0,
                            socket.inet_aton(source[0]), socket.inet_aton(destination[0]))
    return ip_header + struct.pack("!HHIIBBHI", source[1], destination[1], 0, 0, 0x50, 0x10, 0,
                                   0) + payload


def open_udp_socket(testbed, host):
    endpoint = testbed.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
    endpoint.bind((host, 0))
    endpoint.settimeout(30)
    return endpoint


def test_udp_source_address_selects_the_path(testbed):
    server = open_udp_socket(testbed, "127.0.0.1")
    capture_path = testbed.make_path("capture.pcap")
    emulator = testbed.start_udp_emulator(
        {"paths": [{"name": "near", "rtt_ms": 1}, {"name": "far", "rtt_ms": 300}]},
        ["%s:%d" % server.getsockname()], "--pcap", capture_path)
    listen_address = ("127.0.0.1", int(emulator.servers[0].split(":")[1]))
    client = open_udp_socket(testbed, emulator.client_addresses["far"])
    inner_address = (emulator.client_addresses["far"], 5000)
    request = build_packet(inner_address, listen_address, b"request")
    reply = build_packet(listen_address, inner_address, b"reply")

    start_time = time.monotonic()
    client.sendto(request, listen_address)
    received, relay_address = server.recvfrom(2000)
    assert received == request
    server.sendto(reply, relay_address)
    assert client.recvfrom(2000) == (reply, listen_address)
    assert time.monotonic() - start_time >= 0.3

    near, far = emulator.stop()["paths"]
    assert near["uplink"]["sent_packets"] == 0
    assert far["uplink"]["delivered_bytes"] == len(request)
    assert far["downlink"]["delivered_bytes"] == len(reply)
    capture = capture_path.read_bytes()
    assert capture[40:40 + len(request)] == request and capture.endswith(reply)


@pytest.mark.parametrize("content, expected_message", [
    ('{"name": "x",\n "paths": [}', "line 2, column 12"),
    (json.dumps({"name": "x", "paths": [{"name": "a", "rate": 1}]}), 'paths[0]."rate": unknown'),
    (json.dumps({"name": "x", "paths": [{"name": "a", "trace": "absent.up"}]}), "absent.up"),
])
def test_malformed_workload_names_the_file_and_the_cause(testbed, content, expected_message):
    path = testbed.make_path("broken.json")
    path.write_text(content)
    result = testbed.run_haul("emulate", path, "--check")
    assert result.returncode == 2
    assert str(path) in result.stderr and expected_message in result.stderr


@pytest.mark.parametrize("arguments, expected_message", [
    ([], "--server"),
    (["--server", "127.0.0.1:9", "--client-address", "127.0.0.2,127.0.0.3"], "for 1 paths"),
    (["--client-namespace", "haul-absent", "--server-namespace", "haul-absent"], "haul-absent"),
])
def test_wrong_endpoints_are_usage_errors(testbed, arguments, expected_message):
    result = testbed.run_haul("emulate", testbed.write_workload(ONE_PATH), *arguments)
    assert result.returncode == 2
    assert expected_message in result.stderr


def test_example_workloads_are_valid(testbed):
    paths = sorted(REPOSITORY_ROOT.glob("workloads/*.json"))
    assert paths
    for path in paths:
        result = testbed.run_haul("emulate", path, "--check", "--json")
        assert result.returncode == 0, result.stderr
        assert json.loads(result.stdout)["name"] == path.stem
