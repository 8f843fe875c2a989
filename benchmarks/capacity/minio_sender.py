"""Trucks that upload to MinIO: one paced kernel TCP connection each, and one PUT per file."""

import http.client
import itertools
import json
import os
import random
import socket
import ssl
import sys
import threading
import time

SO_MAX_PACING_RATE = 47
MTU, MSS = 1500, 1448
START_SPREAD_S = 2


def generate_content(size: int) -> bytes:
    """Every file is a prefix of the same sequence."""
    block = random.Random(1).randbytes(1_000_003)
    return (block * (size // len(block) + 1))[:size]


def send_files(connection: http.client.HTTPSConnection, directory: str, bytes_per_s: int,
               content: memoryview) -> None:
    time.sleep(random.uniform(0, START_SPREAD_S))
    size = int(len(content) * random.uniform(0.2, 1))  # Spreads the completions.
    try:
        connection.connect()
        connection.sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, bytes_per_s * MTU // MSS)
        for index in itertools.count():
            path = f"{directory}/{index}"
            connection.request("PUT", path, content[:size])
            response = connection.getresponse()
            response.read()
            print_event("saved" if response.status == 200 else "failed", path=path, size=size)
            size = len(content)
    except (OSError, http.client.HTTPException) as error:
        print_event("failed", path=directory, error=str(error))


def print_event(name: str, **fields: object) -> None:
    os.write(sys.stdout.fileno(), json.dumps({"event": name, **fields}).encode() + b"\n")


def main() -> None:
    """Takes a CA file, a host, and a JSON list of [port, directory, bytes per second, size]."""
    context = ssl.create_default_context(cafile=sys.argv[1])
    trucks = json.loads(sys.argv[3])
    content = memoryview(generate_content(max(truck[3] for truck in trucks)))
    for port, directory, bytes_per_s, size in trucks:
        connection = http.client.HTTPSConnection(sys.argv[2], port, context=context, timeout=60)
        threading.Thread(target=send_files,
                         args=(connection, directory, bytes_per_s, content[:size])).start()


if __name__ == "__main__":
    main()
