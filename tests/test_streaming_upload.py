"""`haul send -`, the library's UploadWriter, and compression on the wire."""

import hashlib
import random
import signal
import subprocess
import threading

from harness import open_route, wait_until
from harness.monitoring import MonitoredServer

MODEMS = {"paths": [{"name": "modem1", "rate_mbit": 8}, {
    "name": "modem2", "rate_mbit": 8, "middleboxes": [{"type": "terminating_proxy"}]}]}


def start_stream(route):
    return route.testbed.start_haul(
        "send", "-", "--name", "live.log", "--json", *route.client_arguments,
        "--credentials", route.testbed.get_credentials("truck"), stdin=subprocess.PIPE, bufsize=0)


def test_standard_input_is_committed_as_it_arrives_and_survives_a_server_crash(testbed):
    route = open_route(testbed)
    client = start_stream(route)
    content = random.Random(1).randbytes(2_000_000)
    client.popen.stdin.write(content[:700_000])
    client.wait_for_event("committed", lambda event: event["committed_offset"] == 700_000)
    route.server.process.kill()
    client.popen.stdin.write(content[700_000:])
    client.popen.stdin.close()
    route.server.start()
    assert client.wait() == 0
    assert client.wait_for_event("completed")["size"] == len(content)
    assert route.server.fetch_sha256("live.log") == hashlib.sha256(content).hexdigest()


def test_empty_standard_input_is_an_empty_file(testbed):
    route = open_route(testbed)
    client = start_stream(route)
    client.popen.stdin.close()
    assert client.wait() == 0
    assert route.server.fetch_sha256("live.log") == hashlib.sha256().hexdigest()


def test_writer_waits_while_the_buffer_is_full(testbed):
    route = open_route(testbed)
    route.server.process.send_signal(signal.SIGSTOP)
    client = start_stream(route)
    block, written_sizes = random.Random(1).randbytes(1 << 20), []

    def write_blocks():
        with client.popen.stdin as stream:
            for _ in range(100):
                written_sizes.append(stream.write(block))

    writer = threading.Thread(target=write_blocks, daemon=True)
    writer.start()
    wait_until(lambda: len(written_sizes) >= 64, "a full buffer")
    writer.join(1)
    assert len(written_sizes) == 64
    route.server.process.send_signal(signal.SIGCONT)
    assert client.wait() == 0
    assert route.server.fetch_sha256("live.log") == hashlib.sha256(block * 100).hexdigest()


def test_standard_input_needs_a_name_and_excludes_other_files(testbed):
    route = open_route(testbed)
    for arguments in (["-"], ["-", __file__, "--name", "file"]):
        client = route.start_send(*arguments)
        assert client.wait() == 2
        assert "--name" in client.read_stderr()


def test_library_writer_commits_before_it_finishes(testbed):
    server = MonitoredServer(testbed)
    example = testbed.start_process("example", [
        testbed.binary.with_name("writer_example"), server.address,
        testbed.get_credentials("truck"), "live.log"], stdin=subprocess.PIPE, bufsize=0)
    written_sizes = []

    def append_line():
        written_sizes.append(example.popen.stdin.write(b"line\n"))
        return set(example.read_stdout().split()) - {"committed", "0"}

    example.wait_while_running(append_line, "a commit")
    example.popen.stdin.close()
    assert example.wait() == 0
    sha256 = hashlib.sha256(b"line\n" * len(written_sizes)).hexdigest()
    assert f"saved {sum(written_sizes)} bytes with SHA-256 {sha256}" in example.read_stdout()
    assert server.fetch_sha256("live.log") == sha256


def test_text_is_compressed_on_the_links_and_stored_unchanged(testbed):
    route = open_route(testbed, "udp", MODEMS)
    generator = random.Random(1)
    text = "".join(f"{index} engine rpm={generator.randrange(600, 2000)} status=normal\n"
                   for index in range(200_000)).encode()
    content = text + generator.randbytes(500_000) + text
    path = testbed.make_path("engine.log")
    path.write_bytes(content)
    assert route.start_send(path).wait() == 0
    link_bytes = sum(path["uplink"]["sent_bytes"] for path in route.emulator.stop()["paths"])
    assert link_bytes < 0.25 * len(content)
    assert route.server.fetch_sha256(path.name) == hashlib.sha256(content).hexdigest()
