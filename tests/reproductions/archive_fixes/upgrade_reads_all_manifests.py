"""After an upgrade from 0.2.0, a restart of all servers suspends them until all history is read.

RELEASED_HAUL is release 0.2.0.
Steps: three servers of 0.2.0 export 20,000 files of one truck, so two of them write no manifest.
They get a rolling upgrade, and then a plain restart of all three.
Expected: the restart reads only the last seconds of manifests.
Actual: two servers read and commit every manifest, and the cluster answers 75 meanwhile.
Control: the current program runs from the start.
"""
import time

import harness
from harness import (
    Minio,
    Violation,
    make_content,
    run_command,
    run_script,
    start_cluster,
    start_servers,
)

RELEASED_HAUL = "build/releases/0.2.0/haul"
FILE_COUNT = 20_000


def main(is_control):
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    config, current_haul = Minio().get_config(), harness.HAUL
    if not is_control:
        harness.HAUL = RELEASED_HAUL
    servers = start_cluster([1, 2, 3], config)
    for start in range(0, FILE_COUNT, 2000):
        indexes = range(start, start + 2000)
        servers[0].export_files({f"log-{index}": make_content(index, 10) for index in indexes})
    time.sleep(11)
    servers[0].export_files({"last.bin": b"1"})
    harness.HAUL = current_haul
    for server in servers:
        server.stop()
        server.start(config).require_readiness()
    for server in servers:
        server.stop()
    log_sizes = [len(server.read_log()) for server in servers]
    start_time = time.monotonic()
    start_servers(servers, config)
    duration_s = time.monotonic() - start_time
    time.sleep(3)  # The log is written asynchronously.
    manifest_counts = [
        int(line.split()[-2])
        for server, log_size in zip(servers, log_sizes)
        for line in server.read_log()[log_size:].splitlines()
        if "the index is rebuilt from" in line
    ]
    message = f"ready after {duration_s:.1f} s; {manifest_counts=}"
    if sum(manifest_counts) > 100:
        raise Violation(message)
    return message


run_script(main)
