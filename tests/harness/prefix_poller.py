"""Prints an event whenever the files' prefixes at a server have grown. Runs in its namespace."""

import http.client
import json
import re
import sys
import time

POLL_INTERVAL_S = 0.025


def read_prefix_bytes(metrics_address: str) -> int:
    connection = http.client.HTTPConnection(metrics_address, timeout=30)
    connection.request("GET", "/metrics")
    match = re.search(rb"^haul_received_bytes_total (\S+)", connection.getresponse().read(), re.M)
    connection.close()
    if not match:
        raise RuntimeError(f"{metrics_address} has no metric haul_received_bytes_total")
    return int(float(match[1]))


def main() -> None:
    previous_byte_count = None
    while True:
        byte_count = read_prefix_bytes(sys.argv[1])
        if byte_count != previous_byte_count:
            print(json.dumps({"event": "prefix", "monotonic_s": time.monotonic(),
                              "byte_count": byte_count}), flush=True)
        previous_byte_count = byte_count
        time.sleep(POLL_INTERVAL_S)


if __name__ == "__main__":
    main()
