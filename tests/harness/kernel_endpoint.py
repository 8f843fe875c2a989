"""A program: the kernel's TCP or Multipath TCP as uploader, receiver or competing flows.

An upload is an 8-byte size followed by the content. The receiver answers with its SHA-256.
"""

import argparse
import contextlib
import hashlib
import json
import os
import socket
import struct
import sys
import threading
from collections.abc import Callable
from pathlib import Path

BLOCK_SIZE = 1 << 18
SIZE_FORMAT = struct.Struct("!Q")
TCP_CONGESTION = 13
TCP_INFO_BYTES_ACKED = struct.Struct("120xQ")
RECEIVER_PORT = 5001
SINK_PORT = 5002


def print_event(name: str, **fields: object) -> None:
    print(json.dumps({"event": name, **fields}), flush=True)


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def open_socket(is_multipath: bool, algorithm: str = "", interface: str = "") -> socket.socket:
    result = socket.socket(proto=socket.IPPROTO_MPTCP if is_multipath else socket.IPPROTO_TCP)
    if algorithm:
        result.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, algorithm.encode())
    if interface:
        result.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, interface.encode())
    return result


def receive_upload(connection: socket.socket) -> None:
    (remaining_size,) = SIZE_FORMAT.unpack(connection.recv(SIZE_FORMAT.size, socket.MSG_WAITALL))
    digest = hashlib.sha256()
    while remaining_size > 0 and (block := connection.recv(min(BLOCK_SIZE, remaining_size))):
        digest.update(block)
        remaining_size -= len(block)
    connection.sendall(digest.digest())
    connection.recv(1)


def discard_stream(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while connection.recv(BLOCK_SIZE):
            pass


def run_server(arguments: argparse.Namespace) -> None:
    listener = open_socket(arguments.multipath)
    listener.bind(("", SINK_PORT if arguments.discard else RECEIVER_PORT))
    listener.listen(1024)
    print_event("ready")
    while True:
        start_thread(discard_stream if arguments.discard else receive_upload, listener.accept()[0])


def run_upload(arguments: argparse.Namespace) -> None:
    connection = open_socket(arguments.multipath, arguments.algorithm, arguments.interface)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with arguments.file.open("rb") as file:
        block = SIZE_FORMAT.pack(arguments.file.stat().st_size) + file.read(BLOCK_SIZE)
        connection.connect((arguments.host, RECEIVER_PORT))
        while block:
            connection.sendall(block)
            block = file.read(BLOCK_SIZE)
    print_event("completed", sha256=connection.recv(32, socket.MSG_WAITALL).hex())
    os._exit(0)  # The interpreter's shutdown would count as upload time.


def send_forever(connection: socket.socket, host: str) -> None:
    connection.connect((host, SINK_PORT))
    block = bytes(BLOCK_SIZE)
    while True:
        connection.sendall(block)


def get_acknowledged_bytes(connection: socket.socket) -> int:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_BYTES_ACKED.size)
    return int(TCP_INFO_BYTES_ACKED.unpack(info)[0])


def wait_for_tcp_packet(observer: socket.socket) -> None:
    while True:
        packet = observer.recv(64)
        if packet[0] >> 4 == 4 and packet[9] == socket.IPPROTO_TCP:
            return


def run_competitors(arguments: argparse.Namespace) -> None:
    """Reports the acknowledged bytes for each line on stdin."""
    flows = [flow.rsplit(":", 1) for flow in arguments.flows]
    connections = [open_socket(False, algorithm, interface) for interface, algorithm in flows]
    every_protocol = socket.htons(3)
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, every_protocol) as observer:
        print_event("ready")
        if not arguments.immediately:
            wait_for_tcp_packet(observer)
        for connection in connections:
            start_thread(send_forever, connection, arguments.host)
    for line in sys.stdin:
        print_event(line.strip(),
                    acknowledged_bytes=[get_acknowledged_bytes(item) for item in connections])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--multipath", action="store_true")
    commands = parser.add_subparsers(required=True)
    serve = commands.add_parser("serve")
    serve.add_argument("--discard", action="store_true", help="accept competing flows")
    serve.set_defaults(run=run_server)
    upload = commands.add_parser("upload")
    upload.add_argument("host")
    upload.add_argument("file", type=Path)
    upload.add_argument("--algorithm", default="")
    upload.add_argument("--interface", default="")
    upload.set_defaults(run=run_upload)
    compete = commands.add_parser("compete")
    compete.add_argument("host")
    compete.add_argument("flows", nargs="+", metavar="INTERFACE:ALGORITHM")
    compete.add_argument("--immediately", action="store_true",
                         help="do not wait for the namespace's first TCP packet")
    compete.set_defaults(run=run_competitors)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
