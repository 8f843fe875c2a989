"""Port numbers that no other test process uses."""

import fcntl
import functools
import os
import random
import socket

# Between the ports of `haul cluster up` and Linux's ephemeral ones, which ignore reservations.
PORT_RANGE = range(20000, 32768)

_reservations: list[socket.socket] = []


def reserve_port() -> int:
    """Returns a port that is free for TCP and UDP, and reserved until this process exits."""
    for port in random.SystemRandom().sample(PORT_RANGE, 1000):
        reservation = socket.socket(socket.AF_UNIX)
        try:
            reservation.bind(f"\0haul-port-{port}")
            for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(socket.AF_INET, socket_type) as probe:
                    probe.bind(("127.0.0.1", port))
        except OSError:
            reservation.close()
            continue
        _reservations.append(reservation)
        return port
    raise RuntimeError(f"no free port in {PORT_RANGE}")


@functools.cache
def _open_lock_file() -> int:
    return os.open(f"/tmp/haul-ports-{os.getuid()}.lock", os.O_RDWR | os.O_CREAT, 0o600)


def reserve_host_port() -> int:
    """As reserve_port, and also unique among network namespaces, for a port that names a file."""
    while True:
        port = reserve_port()
        try:
            fcntl.lockf(_open_lock_file(), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, port)
        except BlockingIOError:
            continue
        return port
