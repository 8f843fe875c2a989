"""`haul pipe --plaintext` against Linux's Multipath TCP, over veth links."""

import re
import shutil
import signal
import time

import pytest

from harness import wait_until
from harness.namespaces import run_checked
from harness.streams import SERVER_V4, SERVER_V6, Topology, Transfer, wait_for_counter

pytestmark = pytest.mark.kernel_mptcp

MEGABYTE = 1_000_000
FAILURE_COUNTERS = re.compile(
    r"MPTcpExt.*(Fallback|Failure|CsumErr|NoMatch|NotMatching|Mismatch|Corruption|Infinite|MPFail"
    r"|NoTokenFound|Rejected)|TcpInCsumErrors")


def configure_kernel(namespace, uses_checksums=True):
    namespace.set_sysctls({"net.mptcp.checksum_enabled": int(uses_checksums)})
    namespace.run_ip("mptcp limits set subflows 8 add_addr_accepted 8")


def get_failure_counters(namespace):
    return {name: value for name, value in namespace.read_counters().items()
            if value and FAILURE_COUNTERS.match(name)}


def add_kernel_subflows(topology, is_ipv6=False):
    for index in (1, 2):
        address = f"2001:db8:1:{index}::2" if is_ipv6 else f"10.1.{index}.2"
        topology.client.run_ip(f"mptcp endpoint add {address} dev eth{index} subflow")


def send_over_each_link(topology, transfer):
    """Sends over all links, then over the last two, then over the last."""
    transfer.send_bytes(8 * MEGABYTE)
    for index in (0, 1):
        topology.client.run_ip(f"address flush dev eth{index}")
        transfer.send_bytes(2 * MEGABYTE)
    assert topology.get_sent_bytes(2) > 2 * MEGABYTE


@pytest.mark.parametrize("kernel_uses_checksums", [True, False])
def test_client_sends_to_the_kernel_over_three_subflows(testbed, kernel_uses_checksums):
    topology = Topology(testbed)
    configure_kernel(topology.server, kernel_uses_checksums)
    listener = topology.start_kernel_listener()
    transfer = Transfer(topology.start_haul_client(), listener)
    transfer.send_bytes(1)
    wait_for_counter(topology.server, "MPTcpExtMPJoinAckRx", 2)
    assert "checksums=1" in listener.read_stderr()
    send_over_each_link(topology, transfer)
    transfer.finish()
    assert topology.server.read_counters()["MPTcpExtMPCapableACKRX"] == 1
    assert get_failure_counters(topology.server) == {}


@pytest.mark.parametrize("host", [SERVER_V4, SERVER_V6])
def test_listener_receives_from_the_kernel_over_three_subflows(testbed, host):
    topology = Topology(testbed, has_ipv6=host == SERVER_V6)
    configure_kernel(topology.client, uses_checksums=False)
    add_kernel_subflows(topology, topology.has_ipv6)
    listener = topology.start_haul_listener(host)
    transfer = Transfer(topology.start_kernel_client(host), listener)
    transfer.send_bytes(1)
    wait_for_counter(topology.client, "MPTcpExtMPJoinSynAckRx", 2)
    transfer.send_bytes(20 * MEGABYTE)
    assert "subflows:2" in topology.client.run_command("ss", "-Mi")
    transfer.finish()
    assert "checksums=1" in transfer.client.read_stderr()
    assert get_failure_counters(topology.client) == {}


def test_kernel_echoes_a_stream_in_both_directions(testbed):
    topology = Topology(testbed)
    configure_kernel(topology.server)
    listener = topology.start_kernel_listener(mode="echo")
    client = topology.start_haul_client()
    transfer = Transfer(client, listener, output=client)
    transfer.send_bytes(1)
    wait_for_counter(topology.server, "MPTcpExtMPJoinAckRx", 2)
    transfer.send_bytes(20 * MEGABYTE)
    transfer.finish()
    assert get_failure_counters(topology.server) == {}


def test_client_joins_an_announced_ipv6_address_from_an_ipv4_connection(testbed):
    topology = Topology(testbed, link_count=1, has_ipv6=True)
    configure_kernel(topology.server)
    topology.server.run_ip(f"mptcp endpoint add {SERVER_V6} signal")
    listener = topology.start_kernel_listener("::")
    transfer = Transfer(topology.start_haul_client(), listener)
    transfer.send_bytes(MEGABYTE)
    wait_for_counter(topology.server, "MPTcpExtMPJoinAckRx", 1)
    wait_for_counter(topology.server, "MPTcpExtEchoAdd", 1)
    topology.client.run_ip("-4 address flush dev eth0")
    transfer.send_bytes(4 * MEGABYTE)
    transfer.finish()
    assert get_failure_counters(topology.server) == {}


@pytest.mark.parametrize("haul_role", ["client", "listener"])
def test_falls_back_to_tcp_with_a_kernel_without_multipath(testbed, haul_role):
    topology = Topology(testbed)
    if haul_role == "client":
        listener = topology.start_kernel_listener(mode="listen-tcp")
        client = topology.start_haul_client()
    else:
        listener = topology.start_haul_listener()
        client = topology.start_kernel_client(mode="connect-tcp")
    transfer = Transfer(client, listener)
    transfer.send_bytes(8 * MEGABYTE)
    transfer.finish()


@pytest.mark.skipif(not shutil.which("tshark"), reason="tshark is not installed")
@pytest.mark.parametrize("haul_role", ["client", "listener"])
def test_tshark_decodes_every_packet(testbed, haul_role):
    topology = Topology(testbed)
    kernel = topology.server if haul_role == "client" else topology.client
    configure_kernel(kernel)
    topology.segment_client_frames()
    capture_path = testbed.make_path("capture.pcapng")
    with capture_path.open("wb") as capture_file:
        capture = testbed.start_process("dumpcap", ["dumpcap", "-i", "server", "-f", "tcp", "-B",
                                                    "32", "-w", "-"],
                                        topology.router, stdout=capture_file)
    capture.wait_while_running(lambda: capture_path.stat().st_size > 0, "the capture")
    if haul_role == "client":
        listener = topology.start_kernel_listener()
        transfer = Transfer(topology.start_haul_client(), listener)
    else:
        add_kernel_subflows(topology)
        listener = topology.start_haul_listener()
        transfer = Transfer(topology.start_kernel_client(), listener)
    transfer.send_bytes(1)
    wait_for_counter(
        kernel, "MPTcpExtMPJoinAckRx" if haul_role == "client" else "MPTcpExtMPJoinSynAckRx", 2)
    transfer.send_bytes(MEGABYTE)
    transfer.finish()

    def count_packets(display_filter):
        return len(run_checked(["tshark", "-r", capture_path, "-o", "tcp.check_checksum:TRUE",
                                "-d", "tcp.port==4450,data", "-Y", display_filter]).splitlines())

    capture.wait_while_running(
        lambda: "Packets: " in capture.read_stderr() and capture_path.stat().st_size > MEGABYTE,
        "the captured packets")
    capture.send_signal(signal.SIGINT)
    capture.wait()
    # The kernel leaves its own checksums to the device.
    from_haul = "tcp.dstport == 4450" if haul_role == "client" else "tcp.srcport == 4450"
    assert count_packets(f"_ws.malformed || ({from_haul} && (tcp.checksum.status != 1 || "
                         "_ws.expert.severity == error))") == 0
    assert count_packets(f"{from_haul} && tcp.options.mptcp.subtype == 1") >= 2
    # A mapping's length is a multiple of 4 only with a checksum.
    mapping = "tcp.options.mptcp.dseqnpresent.flag == 1"
    assert count_packets(f"{mapping} && tcp.option_len in {{16, 20, 24, 28}}") == count_packets(
        mapping) >= 10


def test_listener_keeps_an_idle_kernel_client(testbed):
    topology = Topology(testbed)
    listener = topology.start_haul_listener(timeout_s=4)
    transfer = Transfer(topology.start_kernel_client(), listener)
    transfer.send_bytes(1000)
    time.sleep(10)
    transfer.send_bytes(1000)
    transfer.finish()


def test_listener_outputs_no_repetition_when_stripping_starts_after_the_first_data_ack(testbed):
    topology = Topology(testbed)
    configure_kernel(topology.client)
    listener = topology.start_haul_listener()
    client = topology.start_kernel_client()
    Transfer(client, listener).send_bytes(100)
    wait_until(lambda: "ESTAB 0 0" in " ".join(topology.client.run_command("ss", "-HM").split()),
               "the DATA_ACK")
    topology.client.run_command("nft", "add table ip strip; " + "".join(
        f"add chain ip strip {hook} {{ type filter hook {hook} priority 0; }}; "
        f"add rule ip strip {hook} meta l4proto tcp reset tcp option mptcp; "
        for hook in ("input", "output")))
    client.popen.stdin.write(b"second")
    client.popen.stdin.flush()
    wait_until(lambda: not listener.is_running() or listener.stdout_path.stat().st_size > 106,
               "the kernel's repetition")
    assert listener.stdout_path.read_bytes()[100:] == b"second"
    assert listener.wait() == 75
