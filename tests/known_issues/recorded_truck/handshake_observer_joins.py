"""P3: a host that saw the first handshake of a connection can join it.

Steps: open a TLS pipe, read both keys from its third ACK, and join from another port.
--control computes the HMAC with a wrong key.
Expected: the listener refuses the join.
Actual: it acknowledges the join, since RFC 8684 sends the keys in the clear.
"""
import ctypes
import hashlib
import hmac
import os
import socket
import struct
import time

from harness import (
    HAUL, IS_CONTROL, SERVER, exit_with_result, read_log, require_setup, start_emulator,
    start_process, wait_until)

SERVER_IP, SERVER_PORT = SERVER.split(":")
JOIN_PORT = 999
SYN, RST, ACK = 0x02, 0x04, 0x10
MP_CAPABLE, MP_JOIN = 0, 1
CLONE_NEWNET = 0x40000000
SO_ATTACH_FILTER = 26
ETH_P_ALL = 3


def find_mptcp_option(packet, subtype):
    options = packet[40:20 + 4 * (packet[32] >> 4)]
    while len(options) > 2 and options[0] != 0:
        size = 1 if options[0] == 1 else options[1]
        if options[0] == 30 and options[2] >> 4 == subtype:
            return options[:size]
        options = options[size:]
    return b""


def receive_tcp_packet(predicate):
    deadline = time.monotonic() + 30
    while True:
        sniffer.settimeout(deadline - time.monotonic())
        packet = sniffer.recv(2000)
        if packet[0] == 0x45 and packet[9] == socket.IPPROTO_TCP and predicate(packet):
            return packet


def exchange_segments(sequence, ack, flags, option):
    """Sends a segment from JOIN_PORT, and returns the reply."""
    segment = struct.pack("!HHIIBBHI", JOIN_PORT, int(SERVER_PORT), sequence, ack,
                          (20 + len(option)) << 2, flags, 65535, 0) + option
    pseudo_header = third_ack[12:20] + struct.pack("!HH", socket.IPPROTO_TCP, len(segment))
    checksum = -int.from_bytes(pseudo_header + segment, "big") % 0xFFFF
    sniffer.sendto(make_ip_header(len(segment)) + segment[:16] + struct.pack("!H", checksum)
                   + segment[18:], ("modem", 0x0800))
    return receive_tcp_packet(lambda packet: packet[22:24] == struct.pack("!H", JOIN_PORT))


def make_ip_header(payload_size):
    fields = struct.pack("!BBHIBB", 0x45, 0, 20 + payload_size, 0, 64, socket.IPPROTO_TCP)
    checksum = -int.from_bytes(fields + third_ack[12:20], "big") % 0xFFFF
    return fields + struct.pack("!H", checksum) + third_ack[12:20]


start_emulator([{"name": "modem"}])
start_process(f"sleep 100 | {HAUL} pipe --credentials server --listen {SERVER}", "listener")
require_setup(wait_until(lambda: "listening on" in read_log("listener"), 20), "a ready listener")
require_setup(ctypes.CDLL(None).setns(os.open("/run/netns/truck", os.O_RDONLY), CLONE_NEWNET) == 0,
              "to enter the truck's namespace")
# A socket that drops every packet, so that the kernel does not reset the join.
port_owner = socket.create_server(("", JOIN_PORT))
drop_filter = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
port_owner.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                      struct.pack("HP", 1, ctypes.addressof(drop_filter)))
sniffer = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
start_process(f"sleep 100 | {HAUL} pipe --credentials truck --server {SERVER}", "opener")

third_ack = receive_tcp_packet(lambda packet: len(find_mptcp_option(packet, MP_CAPABLE)) >= 20)
keys = find_mptcp_option(third_ack, MP_CAPABLE)[4:20]
token = hashlib.sha256(keys[8:]).digest()[:4]
nonce = os.urandom(4)
syn_ack = exchange_segments(0, 0, SYN, bytes([30, 12, MP_JOIN << 4, 99]) + token + nonce)
require_setup(syn_ack[33] == SYN | ACK, "a SYN/ACK for the join")
digest = hmac.digest(bytes(16) if IS_CONTROL else keys,
                     nonce + find_mptcp_option(syn_ack, MP_JOIN)[12:16], "sha256")
reply = exchange_segments(1, (int.from_bytes(syn_ack[24:28], "big") + 1) % 2**32, ACK,
                          bytes([30, 24, MP_JOIN << 4, 0]) + digest[:20])
exit_with_result(reply[33] & RST, f"the listener answered the join with flags={reply[33]:#x}")
