#!/usr/bin/python3
"""Sends a sparse file near a size limit until 1 GiB is committed, and prints one JSON line.

The client hashes the whole file first, at about 1 GB/s. Needs root for a tmpfs that reports enough
free space for the server's reservation, and 3 GB of memory.
"""

import argparse
import hashlib
import json
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Process, Testbed, open_route  # noqa: E402
from harness.namespaces import run_checked  # noqa: E402

PREFIX_SIZE = 2**30
HASH_TIMEOUT_S = 4 * 3600


def get_committed_offset(client: Process) -> int:
    events = client.read_events("committed")
    return int(events[-1]["committed_offset"]) if events else 0


def compute_zeros_sha256(size: int) -> str:
    digest = hashlib.sha256()
    for offset in range(0, size, 2**20):
        digest.update(bytes(min(2**20, size - offset)))
    return digest.hexdigest()


def measure_upload(testbed: Testbed, size: int, max_upload_size: str | None) -> dict[str, object]:
    config_path = testbed.make_path("server.toml")
    config_path.write_text(
        f'[storage]\nmax_upload_size = "{max_upload_size}"\n' if max_upload_size else "")
    route = open_route(testbed, server_arguments=["--config", config_path])
    path = testbed.make_path("sparse.bin")
    with path.open("wb") as file:
        file.truncate(size)
    start_time = time.monotonic()
    client = route.start_send(path)
    client.wait_while_running(client.read_events, "the first event", HASH_TIMEOUT_S)
    figures: dict[str, object] = {"first_event_s": round(time.monotonic() - start_time, 2)}
    if client.read_events("failed"):
        return figures | {"exit_code": client.wait(), "error": client.read_events()[-1]["error"]}
    client.wait_while_running(lambda: get_committed_offset(client) >= PREFIX_SIZE, "the prefix")
    figures |= {"client_peak_mib": client.get_peak_memory() // 2**20,
                "server_peak_mib": route.server.process.get_peak_memory() // 2**20}
    client.kill()
    route.server.process.kill()
    route.server.start()
    entry = json.loads(route.server.run_admin("list", "--json").stdout)
    stored_size = entry["committed_offset"]
    if (entry["size"] != size or stored_size < get_committed_offset(client)
            or route.server.fetch_sha256(path.name, "--partial")
            != compute_zeros_sha256(stored_size)):
        sys.exit(f"the prefix differs after a restart of the server: {entry}")
    return figures | {"verified_prefix_size": stored_size}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size", type=int, help="in bytes, above 2 GiB")
    parser.add_argument("--max-upload-size", help="the server's setting, such as 4TiB")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
        run_checked(["mount", "-t", "tmpfs", "-o", f"size={2 * arguments.size}", "none", directory])
        testbed.callback(run_checked, ["umount", "--lazy", directory])
        figures = measure_upload(testbed, arguments.size, arguments.max_upload_size)
    print(json.dumps({"size": arguments.size} | figures))


if __name__ == "__main__":
    main()
