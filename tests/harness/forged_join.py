"""Joins a connection with the keys of its handshake, from a packet socket. IPv4 only."""

import contextlib
import ctypes
import hashlib
import hmac
import os
import socket
import struct
import time
from collections.abc import Callable

JOIN_PORT = 999
SYN, RST, ACK = 0x02, 0x04, 0x10
FLAGS_OFFSET = 33
MP_CAPABLE, MP_JOIN = 0, 1
SO_ATTACH_FILTER = 26
ETH_P_ALL, ETH_P_IP = 3, 0x0800


def find_mptcp_option(packet: bytes, subtype: int) -> bytes:
    options = packet[40:20 + 4 * (packet[32] >> 4)]
    while len(options) > 2 and options[0] != 0:
        size = 1 if options[0] == 1 else options[1]
        if options[0] == 30 and options[2] >> 4 == subtype:
            return options[:size]
        options = options[size:]
    return b""


def compute_checksum(content: bytes) -> bytes:
    return struct.pack("!H", -int.from_bytes(content, "big") % 0xFFFF)


class HandshakeObserver(contextlib.ExitStack):
    """Watches the calling thread's namespace, and sends on its `interface`."""

    def __init__(self, interface: str) -> None:
        super().__init__()
        self._interface = interface
        self._third_ack = b""
        # A socket that drops every packet, so that the kernel does not reset the join.
        port_owner = self.enter_context(socket.create_server(("", JOIN_PORT)))
        drop_filter = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
        port_owner.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                              struct.pack("HP", 1, ctypes.addressof(drop_filter)))
        self._socket = self.enter_context(
            socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL)))

    def attempt_join(self, uses_observed_keys: bool) -> bool:
        """Waits for a connection's handshake. Returns whether the listener accepted the join."""
        self._third_ack = self._receive_packet(
            lambda packet: len(find_mptcp_option(packet, MP_CAPABLE)) >= 20)
        keys = find_mptcp_option(self._third_ack, MP_CAPABLE)[4:20]
        token, nonce = hashlib.sha256(keys[8:]).digest()[:4], os.urandom(4)
        syn_ack = self._exchange_segments(0, 0, SYN,
                                          bytes([30, 12, MP_JOIN << 4, 99]) + token + nonce)
        if syn_ack[FLAGS_OFFSET] != SYN | ACK:
            raise RuntimeError(f"the reply to the join's SYN has flags={syn_ack[FLAGS_OFFSET]:#x}")
        digest = hmac.digest(keys if uses_observed_keys else bytes(16),
                             nonce + find_mptcp_option(syn_ack, MP_JOIN)[12:16], "sha256")
        reply = self._exchange_segments(1, (int.from_bytes(syn_ack[24:28], "big") + 1) % 2**32, ACK,
                                        bytes([30, 24, MP_JOIN << 4, 0]) + digest[:20])
        return not reply[FLAGS_OFFSET] & RST

    def _receive_packet(self, predicate: Callable[[bytes], bool]) -> bytes:
        deadline = time.monotonic() + 30
        while True:
            self._socket.settimeout(deadline - time.monotonic())
            packet = self._socket.recv(2000)
            if packet[0] == 0x45 and packet[9] == socket.IPPROTO_TCP and predicate(packet):
                return packet

    def _exchange_segments(self, sequence: int, ack: int, flags: int, option: bytes) -> bytes:
        """Sends a segment from JOIN_PORT, and returns the reply."""
        addresses, source_port = self._third_ack[12:20], struct.pack("!H", JOIN_PORT)
        segment = source_port + self._third_ack[22:24] + struct.pack(
            "!IIBBHI", sequence, ack, (20 + len(option)) << 2, flags, 65535, 0) + option
        pseudo_header = addresses + struct.pack("!HH", socket.IPPROTO_TCP, len(segment))
        ip_fields = struct.pack("!BBHIBB", 0x45, 0, 20 + len(segment), 0, 64, socket.IPPROTO_TCP)
        self._socket.sendto(
            ip_fields + compute_checksum(ip_fields + addresses) + addresses + segment[:16]
            + compute_checksum(pseudo_header + segment) + segment[18:], (self._interface, ETH_P_IP))
        return self._receive_packet(lambda packet: packet[22:24] == source_port)
