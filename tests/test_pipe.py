"""`haul pipe` on loopback and through the emulator."""

import os
import re
import subprocess
import time

import pytest

from harness.files import compute_sha256, write_random_file
from harness.ports import reserve_port
from harness.streams import Transfer
from harness.testbed import Testbed


def get_security_arguments(testbed, role, is_plaintext=False):
    return ["--plaintext"] if is_plaintext else ["--credentials", testbed.get_credentials(role)]


def start_listener(testbed, network="udp", is_plaintext=False, arguments=(), **options):
    """Returns the process and its address."""
    listener = testbed.start_haul(
        "pipe", "--network", network, "--listen", "127.0.0.1:0", *arguments,
        *get_security_arguments(testbed, "server", is_plaintext), **options)
    match = listener.wait_while_running(
        lambda: re.search(r"listening on (\S+)\n", listener.read_stderr()), "the address")
    return listener, match[1]


def start_client(testbed, address, network="udp", is_plaintext=False, arguments=(), **options):
    return testbed.start_haul("pipe", "--network", network, "--server", address, *arguments,
                              *get_security_arguments(testbed, "truck", is_plaintext), **options)


@pytest.mark.parametrize("is_plaintext", [False, True])
@pytest.mark.parametrize("size", [0, 1, 20_000_000])
def test_copies_a_file(testbed, network, is_plaintext, size):
    path = testbed.make_path("input")
    sha256 = write_random_file(path, size)
    listener, address = start_listener(testbed, network, is_plaintext)
    with path.open("rb") as file:
        assert start_client(testbed, address, network, is_plaintext, stdin=file).wait() == 0
    assert listener.wait() == 0
    assert compute_sha256(listener.stdout_path) == sha256


def test_listener_refuses_another_authority_and_keeps_waiting(testbed):
    listener, address = start_listener(testbed)
    with Testbed(testbed.make_path("other")) as other_testbed:
        untrusted_client = start_client(other_testbed, address)
        assert untrusted_client.wait() == 1
        assert "certificate" in untrusted_client.read_stderr()
    transfer = Transfer(start_client(testbed, address, stdin=subprocess.PIPE), listener)
    transfer.send_bytes(1000)
    transfer.finish()


def test_unreachable_listener_is_a_temporary_failure(testbed):
    client = start_client(testbed, f"127.0.0.1:{reserve_port()}", arguments=["--timeout", 0.5])
    assert client.wait() == 75
    assert "no path reached the peer" in client.read_stderr()


def test_upload_server_is_refused(testbed):
    client = start_client(testbed, testbed.start_server().address)
    assert client.wait() == 1
    assert "does not speak the stream protocol" in client.read_stderr()


@pytest.mark.parametrize("size", [1, 1000])
@pytest.mark.parametrize("receiver", ["pipe", "serve"])
def test_plaintext_client_fails_against_a_tls_peer(testbed, receiver, size):
    address = start_listener(testbed)[1] if receiver == "pipe" else testbed.start_server().address
    path = testbed.make_path("input")
    path.write_bytes(b"x" * size)
    with path.open("rb") as file:
        client = start_client(testbed, address, is_plaintext=True, stdin=file)
    assert client.wait() == 75
    assert "reset" in client.read_stderr()


def test_client_fails_when_the_listener_dies(testbed):
    listener, address = start_listener(testbed)
    client = start_client(testbed, address, arguments=["--timeout", 5], stdin=subprocess.PIPE)
    Transfer(client, listener).send_bytes(1000)
    listener.kill()
    client.popen.stdin.write(b"lost")
    client.popen.stdin.flush()
    assert client.wait() == 75
    assert "no progress for 5 s" in client.read_stderr()


def test_both_sides_fail_when_the_output_cannot_be_written(testbed):
    with open("/dev/full", "wb") as full_device:
        listener, address = start_listener(testbed, stdout=full_device)
    path = testbed.make_path("input")
    write_random_file(path, 1000)
    with path.open("rb") as file:
        client = start_client(testbed, address, stdin=file)
    assert listener.wait() == 1
    assert "No space left on device" in listener.read_stderr()
    assert client.wait() == 75


@pytest.mark.parametrize("arguments, message", [
    (["--plaintext"], "--listen and --server"),
    (["--server", "127.0.0.1:1"], "--credentials and --plaintext"),
    (["--server", "127.0.0.1:1", "--plaintext", "--interface", "a=127.0.0.2"], "udp network"),
    (["--listen", "192.0.2.1:1", "--plaintext", "--network", "udp"], "cannot bind 192.0.2.1:1"),
])
def test_usage_errors_name_the_cause(testbed, arguments, message):
    result = testbed.run_haul("pipe", *arguments)
    assert result.returncode == 2
    assert message in result.stderr


def test_plaintext_listener_ignores_the_handshake_that_a_proxy_completed(testbed):
    listener, address = start_listener(testbed, is_plaintext=True)
    emulator = testbed.start_udp_emulator({"paths": [
        {"name": "proxied", "rate_mbit": 50, "rtt_ms": 100,
         "middleboxes": [{"type": "terminating_proxy"}]},
        {"name": "direct", "rate_mbit": 50, "rtt_ms": 130}]}, [address])
    client = start_client(testbed, emulator.servers[0], is_plaintext=True, stdin=subprocess.PIPE,
                          arguments=["--interface", emulator.get_udp_interfaces()])
    transfer = Transfer(client, listener)
    transfer.send_bytes(100_000)
    transfer.finish()


def test_plaintext_listener_fails_if_its_client_is_lost_before_the_first_byte(testbed):
    listener, address = start_listener(testbed, is_plaintext=True, arguments=["--timeout", 3])
    client = start_client(testbed, address, is_plaintext=True, stdin=subprocess.PIPE)
    # Its main, protocol and output threads. The last one starts once it is connected.
    client.wait_while_running(lambda: len(os.listdir(f"/proc/{client.pid}/task")) >= 3, "3 threads")
    time.sleep(2)
    client.kill()
    assert listener.wait() == 75
