"""Each test shows one open bug of the README's "Known issues", or one condition of
docs/guarantees.md. With its trigger it is an expected failure, and without it must pass."""

import contextlib
import os
import re
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest

from harness import REPOSITORY_ROOT, open_route, wait_until
from harness.agents import Agent
from harness.etcd import Etcd
from harness.fault_cluster import FAKETIME_LIBRARY
from harness.forged_join import HandshakeObserver
from harness.local_cluster import LocalCluster
from harness.monitoring import MonitoredServer
from harness.namespaces import enter_namespace, run_checked
from harness.s3_stub import Response, S3Stub
from harness.streams import PORT, wait_for_counter

EXIT_ABSENT = 3
MEBIBYTE = 1 << 20


class BugShown(Exception):
    pass


def expect_failure(is_intermittent=False):
    """An intermittent bug depends on a race, the kernel or the machine's speed."""
    failure = pytest.mark.xfail(raises=BugShown, strict=not is_intermittent, reason="known issue")
    return pytest.mark.parametrize("has_trigger", [False, pytest.param(True, marks=failure)])


def check_promise(is_kept, observation):
    """Other failures are errors of the set-up, and are never expected."""
    if not is_kept:
        raise BugShown(observation)


def poll_condition(predicate, timeout_s):
    with contextlib.suppress(TimeoutError):
        return wait_until(predicate, "the promise", timeout_s)
    return False


class EmulatedPipe:
    """Links wwan0 and so on, with the given middleboxes, between two namespaces."""

    def __init__(self, testbed, middleboxes, link_count=1):
        self.testbed = testbed
        self.client, self.server = map(testbed.create_namespace, ("client", "server"))
        paths = [{"name": f"wwan{index}", "rate_mbit": 50, "rtt_ms": 20, "middleboxes": middleboxes}
                 for index in range(link_count)]
        emulator = testbed.start_tun_emulator({"timeout_s": 3000, "paths": paths}, self.client,
                                              self.server)
        self.host = emulator.servers[0]

    def start_listener(self, *arguments, **options):
        listener = self.testbed.start_haul("pipe", "--listen", f"{self.host}:{PORT}", *arguments,
                                           namespace=self.server, **options)
        listener.wait_for_log("listening")
        return listener

    def open_kernel_listener(self, protocol):
        with enter_namespace(self.server):
            listener = self.testbed.enter_context(socket.socket(proto=protocol))
        listener.settimeout(120)
        listener.bind((self.host, PORT))
        listener.listen()
        return listener

    def start_sender(self, *arguments):
        return self.testbed.start_haul("pipe", "--server", f"{self.host}:{PORT}", *arguments,
                                       namespace=self.client, stdin=subprocess.PIPE)

    def get_sent_bytes(self, link):
        return int(self.client.run_command("cat", f"/sys/class/net/{link}/statistics/tx_bytes"))


def write_input(process, content):
    process.popen.stdin.write(content)
    process.popen.stdin.flush()


def check_plaintext_transfer(testbed, middleboxes, has_trigger):
    """P1: the listener outputs the sent bytes, or a prefix of them and the sender fails."""
    pipe, content = EmulatedPipe(testbed, middleboxes), os.urandom(3_000_000)
    listener, sender = pipe.start_listener("--plaintext"), pipe.start_sender("--plaintext")
    sender.popen.communicate(content, timeout=120)
    poll_condition(lambda: not listener.is_running(), 10)
    output = listener.stdout_path.read_bytes()
    may_be_short = has_trigger and sender.wait() != 0
    check_promise(output == content or (may_be_short and content.startswith(output)),
                  f"the listener's {len(output)} bytes differ, and {sender.wait()=}")


@pytest.mark.privileged
@expect_failure()
def test_plaintext_detects_swapped_words(testbed, has_trigger):
    rewrite = {"type": "rewrite_payload", "mode": "swap_words", "probability": 0.01}
    check_plaintext_transfer(testbed, [rewrite] * has_trigger, has_trigger)


@pytest.mark.privileged
@expect_failure()
def test_plaintext_detects_a_rewrite_after_a_fallback(testbed, has_trigger):
    rewrite = {"type": "rewrite_payload", "probability": 0.01}
    check_plaintext_transfer(testbed, [{"type": "strip_options"}] + [rewrite] * has_trigger,
                             has_trigger)


@pytest.mark.privileged
@expect_failure()
def test_plaintext_close_needs_the_peer_behind_a_proxy(testbed, has_trigger):
    pipe = EmulatedPipe(testbed, [{"type": "terminating_proxy"}] * has_trigger)
    listener = pipe.open_kernel_listener(socket.IPPROTO_TCP)
    sender = pipe.start_sender("--plaintext", "--timeout", 5)
    testbed.enter_context(listener.accept()[0]).shutdown(socket.SHUT_WR)
    wait_until(lambda: pipe.server.run_command("ss", "-Htn", "state", "fin-wait-2"), "the ACK")
    pipe.server.run_command("nft", "add table ip filter; add chain ip filter input "
                            "{ type filter hook input priority 0; policy drop; }")
    sender.popen.communicate(bytes(1000), timeout=60)
    check_promise(sender.wait() != 0, "the sender succeeded, but the listener has no byte")


@pytest.mark.privileged
@expect_failure()
def test_plaintext_stream_outlives_its_path_after_a_fallback(testbed, has_trigger):
    pipe = EmulatedPipe(testbed, [{"type": "strip_options", "scope": "all"}] * has_trigger, 2)
    output_path = pipe.start_listener("--plaintext").stdout_path
    sender, content = pipe.start_sender("--plaintext", "--timeout", 15), os.urandom(1_001_000)
    write_input(sender, content[:1_000_000])
    wait_until(lambda: output_path.stat().st_size == 1_000_000, "the first bytes")
    pipe.client.run_ip(f"link set {max('wwan0', 'wwan1', key=pipe.get_sent_bytes)} down")
    sender.popen.communicate(content[1_000_000:], timeout=45)
    check_promise(sender.wait() == 0
                  and poll_condition(lambda: output_path.read_bytes() == content, 10),
                  sender.describe())


@pytest.mark.kernel_mptcp
@expect_failure(is_intermittent=True)
def test_linux_reads_a_prefix_behind_merging_middleboxes(testbed, has_trigger):
    pipe = EmulatedPipe(testbed, [{"type": "merge"}] * has_trigger, 2)
    listener = pipe.open_kernel_listener(socket.IPPROTO_MPTCP)
    sender, expected = pipe.start_sender("--plaintext"), os.urandom(300_000)
    write_input(sender, expected[:1000])
    connection = testbed.enter_context(listener.accept()[0])
    connection.settimeout(10)
    with contextlib.suppress(TimeoutError):  # A merged handshake may prevent the join.
        wait_for_counter(pipe.server, "MPTcpExtMPJoinAckRx", 1)
    time.sleep(1)  # The sender uses the subflow after the fourth ACK.
    threading.Thread(target=sender.popen.communicate, args=(expected[1000:],), daemon=True).start()
    received = b""
    with contextlib.suppress(OSError):
        while expected.startswith(received) and (block := connection.recv(65536)):
            received += block
    check_promise(expected.startswith(received) if has_trigger else received == expected,
                  f"only {len(os.path.commonprefix([received, expected]))} bytes match")


@pytest.mark.privileged
@expect_failure()
def test_observer_of_the_handshake_cannot_join(testbed, has_trigger):
    pipe = EmulatedPipe(testbed, [])
    pipe.start_listener("--credentials", testbed.get_credentials("server"), stdin=subprocess.PIPE)
    with enter_namespace(pipe.client):
        observer = testbed.enter_context(HandshakeObserver("wwan0"))
    pipe.start_sender("--credentials", testbed.get_credentials("truck"))
    check_promise(not observer.attempt_join(uses_observed_keys=has_trigger), "the join attached")


@expect_failure()
def test_agent_with_a_fast_clock_saves_its_file(testbed, has_trigger):
    testbed.get_credentials("truck")
    run_checked([testbed.binary, "credentials", "issue", "--dir", testbed.authority_directory,
                 "--role", "server", "--name", "server-1", "--days", 30,
                 "--output", testbed.directory / "credentials-server-server-1"])
    agent = Agent(open_route(testbed))
    path = agent.add_file("clip.mp4", 100_000)
    agent.start(wrapper=["env", f"LD_PRELOAD={FAKETIME_LIBRARY}", "NO_FAKE_STAT=1",
                         f"FAKETIME=+{90 if has_trigger else 10}d",
                         "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"])
    is_saved = poll_condition(lambda: not path.exists(), 25)
    assert agent.process.is_running(), agent.process.describe()
    check_promise(is_saved, agent.process.describe())


@expect_failure()
def test_failing_webhook_stops_no_upload(testbed, has_trigger):
    webhook = S3Stub(testbed)
    webhook.intercept_request = lambda request: Response(503) if has_trigger else None
    server = MonitoredServer(testbed, webhook.get_webhook_config())
    for _ in range(256):
        server.save_file("status.txt")
    sender = server.send_file("status.txt")
    output = sender.read_stdout() + sender.read_stderr()
    assert sender.wait() == 0 or "await the webhook" in output, output
    check_promise(sender.wait() == 0, output)


@pytest.mark.threaded
@expect_failure()
def test_wrong_declaration_of_a_loss_gives_no_wrong_answer(testbed, has_trigger):
    """Two replicas save a file. One loses its disk, and the other only stops."""
    etcd = Etcd(testbed)
    cluster = LocalCluster(testbed, 4, "--etcd", etcd.url)
    intact, wiped, stale = cluster.leave_one_copy()
    for server in [wiped, stale] + [intact] * (not has_trigger):
        testbed.start_process(server["name"], server["command"])
    if has_trigger:
        wait_until(lambda: testbed.run_haul("cluster", "remove", "--lost", intact["name"],
                                            "--etcd", etcd.url).returncode == 0, "the removal")
    truck, name = list(cluster.saved_files)[-1]
    (exit_code,) = wait_until(lambda: {0, EXIT_ABSENT} & {
        cluster.run_admin(stale, "get", "--truck", truck, name).returncode}, "an answer to get")
    check_promise(exit_code == 0, "get calls a saved file absent")


def find_stored_bytes(server, content):
    """Returns the segment that has `content` and its offset, or None."""
    return next(((path, offset) for path in Path(server["data_dir"]).glob("data-*")
                 if (offset := path.read_bytes().find(content)) >= 0), None)


def store_uncommitted_tail(testbed, cluster, name, content):
    """Kills the cluster. The entry server does not always store bytes that cannot commit."""
    entry, *peers = cluster.servers
    sender = testbed.start_haul("send", "-", "--name", name, "--json", "--network", "udp",
                                "--server", entry["listen"],
                                "--credentials", testbed.get_credentials("truck"),
                                stdin=subprocess.PIPE)
    write_input(sender, content[:MEBIBYTE])
    sender.wait_for_event("committed", lambda event: event["committed_offset"] == MEBIBYTE)
    for server in peers:
        os.kill(server["pid"], signal.SIGSTOP)
    write_input(sender, content[MEBIBYTE:])
    time.sleep(3)
    sender.kill()
    for server in cluster.servers:
        cluster.kill_server(server)
    return find_stored_bytes(entry, content[MEBIBYTE + 1000:][:16])


@pytest.mark.threaded
@expect_failure(is_intermittent=True)
def test_damaged_uncommitted_tail_leaves_the_prefix_readable(testbed, has_trigger):
    cluster = LocalCluster(testbed, 3)
    for name in (f"stream-{index}" for index in range(8)):
        content = os.urandom(MEBIBYTE + 300_000)
        location = store_uncommitted_tail(testbed, cluster, name, content)
        if location and has_trigger:
            with location[0].open("r+b", buffering=0) as segment:
                os.pwrite(segment.fileno(), bytes([content[MEBIBYTE + 1000] ^ 1]), location[1])
        for server in cluster.servers:
            server["pid"] = testbed.start_process(server["name"], server["command"]).pid
        wait_until(lambda: all(cluster.read_status(server).get("ready")
                               for server in cluster.servers), "readiness")
        if location:
            break
    assert location, "no attempt stored the uncommitted tail"

    def returns_prefix(server):
        reader = testbed.start_haul("get", "--admin", server["admin"], "--truck", "truck-1",
                                    "--credentials", cluster.directory / "operator",
                                    "--partial", name)
        return reader.wait() == 0 and reader.stdout_path.read_bytes().startswith(content[:MEBIBYTE])

    check_promise(poll_condition(lambda: all(map(returns_prefix, cluster.servers)), 60),
                  "get --partial fails after 60 s")


def test_the_readme_and_the_guarantees_link_each_test_once():
    text = "".join((REPOSITORY_ROOT / name).read_text()
                   for name in ("README.md", "docs/guarantees.md"))
    assert sorted(re.findall(r"test_expected_failures\.py#(\w+)\)", text)) == sorted(
        re.findall(r"^def (test_\w+)\(testbed, has_trigger", Path(__file__).read_text(), re.M))
