"""Uploads of real files through emulated links, on both networks."""

import os
import tarfile

import pytest

from harness import REPOSITORY_ROOT, compute_sha256, open_route, run_upload, write_random_file

THREE_PATHS = {"paths": [{"name": "modem1", "rate_mbit": 20, "rtt_ms": 40},
                         {"name": "modem2", "rate_mbit": 15, "rtt_ms": 60},
                         {"name": "wifi", "rate_mbit": 40, "rtt_ms": 8}]}
# Set it to 8,000,000,000 to wrap the 32-bit sequence numbers of the connection and of one subflow.
LARGE_FILE_BYTES = int(os.environ.get("HAUL_LARGE_FILE_BYTES", 400_000_000))
# A slow disk fills the receive buffer (32 MiB), the queue to the store and its write batches.
MAX_BUFFER_GROWTH_BYTES = 128 << 20
FAST_PATHS = {"paths": [{"name": name, "rate_mbit": rate_mbit, "rtt_ms": 4, "queue_ms": 20}
                        for name, rate_mbit in (("modem1", 60), ("modem2", 60), ("wifi", 500))]}


def test_small_files_and_an_archive_are_saved(testbed, network):
    paths = [testbed.directory / name for name in ("empty", "one byte", "sources.tar.gz")]
    paths[0].write_bytes(b"")
    paths[1].write_bytes(b"x")
    with tarfile.open(paths[2], "w:gz") as archive:
        archive.add(REPOSITORY_ROOT / "src", "src")
    route = open_route(testbed, network, THREE_PATHS)
    client = route.start_send(*paths)
    assert client.wait() == 0
    reported = {event["name"]: event["sha256"] for event in client.read_events("completed")}
    assert reported == {path.name: compute_sha256(path) for path in paths}
    assert reported == {path.name: route.server.fetch_sha256(path.name) for path in paths}


@pytest.mark.threaded
def test_every_path_carries_data(testbed, network):
    path = testbed.directory / "video.bin"
    sha256 = write_random_file(path, 20_000_000)
    result = run_upload(open_route(testbed, network, THREE_PATHS), path, sha256)
    assert result.is_intact
    assert min(result.get_path_bytes().values()) > 1_000_000


def test_memory_does_not_grow_with_the_file_size(testbed, network):
    peaks = []
    for size in (50_000_000, LARGE_FILE_BYTES):
        path = testbed.make_path("video.bin")
        sha256 = write_random_file(path, size)
        route = open_route(testbed, network, FAST_PATHS)
        client = route.start_send(path)
        assert client.wait(120 + size / 5e6) == 0
        peaks.append((client.get_peak_memory(), route.server.process.get_peak_memory()))
        print(f"{size} bytes: peak memory of the client and the server {peaks[-1]}")
        assert route.server.fetch_sha256(path.name) == sha256
        assert all(link["uplink"]["delivered_bytes"] > size / 100
                   for link in route.emulator.stop()["paths"])
    for small_file_peak, large_file_peak in zip(*peaks):
        assert 0 < large_file_peak < small_file_peak + MAX_BUFFER_GROWTH_BYTES


@pytest.mark.privileged
def test_packet_network_uses_every_ethernet_interface(testbed):
    path = testbed.directory / "video.bin"
    sha256 = write_random_file(path, 50_000_000)
    route = open_route(testbed, "packet")
    # Without a limit one link carries all that the sender can produce, and no other is needed.
    for index in range(3):
        route.client_namespace.run_command(
            "tc", "qdisc", "add", "dev", f"eth{index}", "root", "tbf",
            "rate", "40mbit", "burst", "32kb", "latency", "50ms")
    assert route.start_send(path).wait() == 0
    assert route.server.fetch_sha256(path.name) == sha256
    for index in range(3):
        counter_path = f"/sys/class/net/eth{index}/statistics/tx_bytes"
        assert int(route.client_namespace.run_command("cat", counter_path)) > 5_000_000
