"""P9, X1: after a plain restart, one truck without a quorum stops the exports of all trucks.

Steps: six servers export files of 24 trucks to S3, and stop with SIGTERM. Four of them start.
Expected: the trucks whose three replicas run upload, and their files are exported.
Actual: the startup pass cannot commit the manifest entry of a truck without a quorum, so it never
ends, and all exports wait for it.
Control: two servers stop, and the other four are not restarted.
"""
import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    Minio,
    Server,
    Violation,
    get_credentials,
    make_content,
    run_command,
    run_script,
    start_servers,
    wait_until,
    write_map,
)

TRUCKS = [f"truck-{index}" for index in range(24)]


def list_uploads(server, truck):
    """Returns None if the query fails."""
    result = server.run_admin("list", "--json", "--truck", truck)
    return None if result.returncode else [json.loads(line) for line in result.stdout.splitlines()]


def is_exported(server, truck):
    uploads = list_uploads(server, truck)
    return bool(uploads) and all(upload.get("export_key") for upload in uploads)


def main(is_control):
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    config, servers = Minio().get_config(), [Server(index) for index in range(1, 7)]
    write_map(servers)
    for server in servers:
        server.cluster_config += 'export_delay = "2s"\n'
    start_servers(servers, config)
    first_server = servers[0]
    for truck in TRUCKS:
        get_credentials("truck", truck)
    pool = ThreadPoolExecutor(len(TRUCKS))
    for name in ("first.bin", "second.bin"):
        list(pool.map(lambda truck: first_server.send_files({name: b"1"}, truck), TRUCKS))
    time.sleep(2)
    # The latest manifest must name a truck with replicas on both missing servers.
    for truck in TRUCKS:
        counts = [server.get_metric("evicted_uploads_total") for server in servers[4:]]
        first_server.export_files({"last.bin": b"2"}, truck)
        time.sleep(1.1)
        if all(
            server.get_metric("evicted_uploads_total") > count
            for server, count in zip(servers[4:], counts)
        ):
            break
    else:
        raise RuntimeError("no truck has replicas on both missing servers")
    for server in servers[4:] if is_control else servers:
        server.stop()
    if not is_control:
        for server in servers[:4]:
            server.start(config)
    start_time = time.monotonic()

    def find_available_trucks():
        listings = pool.map(lambda truck: list_uploads(first_server, truck), TRUCKS)
        return [truck for truck, listing in zip(TRUCKS, listings) if listing]

    if not wait_until(find_available_trucks, 60):
        raise Violation("no truck is available 60 s after the restart")
    print(f"first complete round of queries after {time.monotonic() - start_time:.1f} s")
    trucks = find_available_trucks()
    for truck in trucks:
        first_server.send_files({"third.bin": make_content(truck)}, truck)
    wait_until(lambda: all(is_exported(first_server, truck) for truck in trucks), 60)
    export_count = sum(is_exported(first_server, truck) for truck in trucks)
    message = f"{export_count} of {len(trucks)} files that were saved afterwards are exported"
    if export_count < len(trucks):
        for server in servers[:4]:
            print(*[line for line in server.read_log().splitlines() if "manifests" in line][-1:])
        raise Violation(message + " after 60 s")
    return message


run_script(main)
