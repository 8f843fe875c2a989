"""P3, judged from a capture at the server's link and RFC 8684, without haul's own counters."""

import collections
import dataclasses
import hashlib
import hmac
import ipaddress
import struct
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from audit.record import Entry, Recorder, select_entries
from harness import Testbed, write_random_file
from harness.forged_join import ACK, FLAGS_OFFSET, MP_CAPABLE, MP_JOIN, RST, SYN, find_mptcp_option
from harness.streams import PORT, SERVER_V4, Topology

FIN = 0x01
DENIED_PREFIX = "10.1.3.0/24"
LOAD_PREFIX = "10.64.0.0/16"
MAX_SUBFLOW_COUNT = 2
RESTART_COUNT = 4
RESTART_INTERVAL_S = 10
PCAP_HEADER_SIZE, ETHERNET_HEADER_SIZE = 24, 14
REFUSAL_CAUSES = ("unknown token", "no valid HMAC", "denied prefix", "subflow limit")


def record_joins(testbed: Testbed, recorder: Recorder, seed: int) -> None:
    """A truck has more links than subflows, and a denied one. `haul load` forges joins."""
    topology = Topology(testbed, link_count=4)
    for index in range(topology.link_count):
        topology.client.run_command("tc", "qdisc", "add", "dev", f"eth{index}",
                                    *"root tbf rate 1mbit burst 8k latency 50ms".split())
    load_namespace = testbed.create_namespace("load")
    load_namespace.connect_veth("eth0", "10.3.0.2/24", topology.router, "load", "10.3.0.1/24")
    load_namespace.run_ip("route add default via 10.3.0.1")
    topology.router.run_ip(f"route add {LOAD_PREFIX} via 10.3.0.2")
    capture_path = testbed.make_path("server.pcap")
    capture = testbed.start_process("tcpdump", [
        "tcpdump", "-i", "server", "-Z", "root", "-s", 96, "-B", 65536, "-w", capture_path,
        f"ip and tcp port {PORT}"], topology.router)
    capture.wait_while_running(lambda: "listening" in capture.read_stderr(), "the capture")
    config_path = testbed.make_path("server.toml")
    config_path.write_text(f'[access]\nmax_subflows = {MAX_SUBFLOW_COUNT}\n'
                           f'denied_prefixes = ["{DENIED_PREFIX}"]\n')
    server = testbed.start_server("--config", config_path, network="packet", host=SERVER_V4,
                                  port=PORT, namespace=topology.server)
    load = testbed.start_haul(
        "load", "--json", "--server", server.address, "--ca-dir", testbed.authority_directory,
        "--source-prefix", LOAD_PREFIX, "--threads", 1, "--trucks", 100, "--connections", 100,
        "--paths", MAX_SUBFLOW_COUNT, "--forged-join-rate", 1000, "--file-size", "10kB",
        "--file-rate", 20, "--seed", seed, "--duration", (RESTART_COUNT + 1) * RESTART_INTERVAL_S,
        namespace=load_namespace)
    load.wait_for_event("connected")
    recorder.reset_clock()
    while load.is_running():
        path = testbed.make_path("file")
        write_random_file(path, 500_000, seed=len(recorder.entries))
        sender = testbed.start_haul("send", path, "--server", server.address, "--credentials",
                                    testbed.get_credentials("truck"), namespace=topology.client)
        restart_count = len(select_entries(recorder.entries, "fault"))
        if restart_count < min(RESTART_COUNT, recorder.get_time() // RESTART_INTERVAL_S):
            time.sleep(0.5)
            server.process.kill()
            recorder.add_entry("fault", unix_time=time.time())
            server.start()
        recorder.add_entry("send", exit_code=sender.wait())
    capture.stop()
    if "\n0 packets dropped by kernel" not in capture.read_stderr():
        raise RuntimeError(f"the capture is incomplete: {capture.describe()}")
    record_segments(recorder, capture_path)


def read_packets(path: Path) -> Iterator[tuple[float, bytes]]:
    """Yields the Unix time and the IP packet of each frame."""
    content, offset = path.read_bytes(), PCAP_HEADER_SIZE
    while offset < len(content):
        seconds, microseconds, size, _ = struct.unpack_from("=IIII", content, offset)
        offset += 16 + size
        yield seconds + microseconds / 1e6, content[offset - size + ETHERNET_HEADER_SIZE:offset]


def record_segments(recorder: Recorder, capture_path: Path) -> None:
    """Keeps handshakes, resets, FINs, and the server's first other segment after each SYN."""
    unanswered_clients = set()
    for unix_time, packet in read_packets(capture_path):
        is_from_server = str(ipaddress.ip_address(packet[12:16])) == SERVER_V4
        host, port = (packet[16:20], packet[22:24]) if is_from_server else (
            packet[12:16], packet[20:22])
        client = f"{ipaddress.ip_address(host)}:{int.from_bytes(port, 'big')}"
        flags = packet[FLAGS_OFFSET]
        option = find_mptcp_option(packet, MP_JOIN) or find_mptcp_option(packet, MP_CAPABLE)
        if flags & SYN:
            unanswered_clients.add(client)
        elif is_from_server and client in unanswered_clients:
            unanswered_clients.remove(client)
        elif not (option or flags & (RST | FIN)):
            continue
        recorder.add_entry("segment", unix_time=unix_time, client=client, flags=flags,
                           is_from_server=is_from_server, option=option.hex())


@dataclasses.dataclass
class Join:
    client: str
    token: bytes
    client_nonce: bytes
    server_nonce: bytes = b""
    # Why it must not attach; empty if it may.
    refusal_cause: str = ""
    is_attached: bool = False


class JoinTracker:
    """A join is attached once the server sends it a segment that is neither a SYN nor a RST."""

    def __init__(self, record: list[Entry]) -> None:
        self.joins: list[Join] = []
        self._pending_joins: dict[str, Join] = {}
        self._keys: dict[bytes, bytes] = {}
        # By token, the clients of the open subflows.
        self._subflows: dict[bytes, set[str]] = collections.defaultdict(set)
        self._tokens: dict[str, bytes] = {}
        entries = select_entries(record, "segment") + select_entries(record, "fault")
        for entry in sorted(entries, key=lambda entry: entry["unix_time"]):
            if entry["kind"] == "fault":
                self._keys.clear()
            else:
                self._apply_segment(entry, bytes.fromhex(entry["option"]))

    def _apply_segment(self, segment: Entry, option: bytes) -> None:
        client, flags = segment["client"], segment["flags"]
        join = self._pending_joins.get(client)
        is_join_option = bool(option) and option[2] >> 4 == MP_JOIN
        if flags & (RST | FIN):
            self._subflows[self._tokens.get(client, b"")].discard(client)
        if flags & RST:
            return
        if segment["is_from_server"]:
            if join and flags & SYN:
                join.server_nonce = option[12:16]
            elif join:
                self._attach_join(self._pending_joins.pop(client))
        elif flags & (SYN | ACK) == SYN:
            self._pending_joins.pop(client, None)
            if is_join_option:
                self._start_join(Join(client, option[4:8], option[8:12]), join)
        elif is_join_option and join and join.token in self._keys:
            digest = hmac.digest(self._keys[join.token], join.client_nonce + join.server_nonce,
                                 "sha256")
            if digest[:20] == option[4:24] and join.refusal_cause == "no valid HMAC":
                join.refusal_cause = ""
        elif not is_join_option and len(option) >= 20:
            token = hashlib.sha256(option[12:20]).digest()[:4]
            self._keys[token] = option[4:20]
            self._add_subflow(token, client)

    def _start_join(self, join: Join, previous: Join | None) -> None:
        host = ipaddress.ip_address(join.client.split(":")[0])
        if previous and previous.client_nonce == join.client_nonce:
            join.server_nonce = previous.server_nonce
        if host in ipaddress.ip_network(DENIED_PREFIX):
            join.refusal_cause = "denied prefix"
        else:
            join.refusal_cause = "no valid HMAC" if join.token in self._keys else "unknown token"
        self.joins.append(join)
        self._pending_joins[join.client] = join

    def _attach_join(self, join: Join) -> None:
        join.is_attached = True
        if len(self._subflows[join.token]) >= MAX_SUBFLOW_COUNT:
            join.refusal_cause = join.refusal_cause or "subflow limit"
        self._add_subflow(join.token, join.client)

    def _add_subflow(self, token: bytes, client: str) -> None:
        self._subflows[token].add(client)
        self._tokens[client] = token


def count_joins(record: list[Entry]) -> collections.Counter[str]:
    """By outcome. The truck's own joins have a valid HMAC, so only the limit refuses them."""
    return collections.Counter(
        "attached" if join.is_attached
        else "subflow limit" if join.client.startswith("10.1.")
        and join.refusal_cause in ("", "no valid HMAC") else join.refusal_cause or "lost"
        for join in JoinTracker(record).joins)


def list_attached_joins(record: list[Entry], refusal_cause: str) -> Iterator[str]:
    for join in JoinTracker(record).joins:
        if join.is_attached and join.refusal_cause == refusal_cause:
            yield f"attached: {join}"


def check_tokens(record: list[Entry]) -> Iterator[str]:
    return list_attached_joins(record, "unknown token")


def check_hmacs(record: list[Entry]) -> Iterator[str]:
    return list_attached_joins(record, "no valid HMAC")


def check_denied_prefix(record: list[Entry]) -> Iterator[str]:
    return list_attached_joins(record, "denied prefix")


def check_subflow_limit(record: list[Entry]) -> Iterator[str]:
    return list_attached_joins(record, "subflow limit")


def check_join_coverage(record: list[Entry]) -> Iterator[str]:
    """Each kind of join occurs, and the refusals fail no upload."""
    counts = count_joins(record)
    yield from (f"no join with the outcome '{outcome}'"
                for outcome in ("attached", *REFUSAL_CAUSES) if not counts[outcome])
    yield from (f"failed: {send}" for send in select_entries(record, "send") if send["exit_code"])


def invert_join_byte(option_size: int, index: int) -> Callable[[list[Entry]], None]:
    """Changes the option of that size in every segment of a client."""
    def tamper_record(record: list[Entry]) -> None:
        for segment in select_entries(record, "segment", is_from_server=False):
            option = bytearray.fromhex(segment["option"])
            if len(option) == option_size and option[2] >> 4 == MP_JOIN:
                option[index] ^= 0xFF
                segment["option"] = option.hex()
    return tamper_record


def accept_denied_joins(record: list[Entry]) -> None:
    for segment in select_entries(record, "segment", is_from_server=True):
        if segment["client"].startswith(DENIED_PREFIX.removesuffix("0/24")):
            segment["flags"] = ACK


def repeat_attached_join(record: list[Entry]) -> None:
    client = next(join.client for join in JoinTracker(record).joins if join.is_attached)
    record += [segment | {"client": "10.1.0.2:1"}
               for segment in select_entries(record, "segment", client=client)]


TAMPERINGS: dict[Callable[[list[Entry]], Iterator[str]], Callable[[list[Entry]], None]] = {
    check_tokens: invert_join_byte(option_size=12, index=4),
    check_hmacs: invert_join_byte(option_size=24, index=23),
    check_denied_prefix: accept_denied_joins,
    check_subflow_limit: repeat_attached_join,
    check_join_coverage: lambda record: select_entries(record, "send")[0].update(exit_code=75),
}
