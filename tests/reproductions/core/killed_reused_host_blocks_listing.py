"""C8, P7: peers refill a host that served another installation, also if it is killed.

Steps: replace ingest-3 by a host that ran a single server, with an empty data directory. Kill it
just after its catch-up, restart it, and wait for the repair. Up to 20 attempts.
Expected: `list` exits 0. Control: the kill comes 1 s after the catch-up.
Actual: `list` exits 75 on every server until the marker is deleted.
"""
import os
import shutil
import signal
import time

from harness import (
    IS_CONTROL,
    Cluster,
    describe_result,
    require_success,
    run_isolated,
    wait_until,
)


def prepare_reused_host(cluster, server):
    server.stop()
    shutil.rmtree(server.data_directory)
    for path in server.credentials.glob(".data-directory-*"):
        path.unlink()  # Another host has no marker of this cluster.
    cluster_table, server.cluster_table = server.cluster_table, ""
    server.write_config()
    server.start().wait_for_readiness()
    require_success(cluster.send_file("earlier", b"content", servers=[server]))
    server.stop()
    shutil.rmtree(server.data_directory)
    server.log_path.unlink()
    server.cluster_table = cluster_table
    server.write_config()


def run_scenario(directory):
    cluster = Cluster(directory, 3).start()
    server = cluster.servers[2]
    require_success(cluster.send_file("clip", b"content"))
    for attempt in range(20):
        prepare_reused_host(cluster, server)
        file_count = len(os.listdir(server.credentials))
        server.start()
        wait_until(lambda: b"listening on" in server.log_path.read_bytes(), 20, 0.0002)
        # The further file is the new marker, before its rename.
        wait_until(lambda: len(os.listdir(server.credentials)) > file_count, 2, 0)
        if IS_CONTROL:
            time.sleep(1)
        server.stop(signal.SIGKILL)
        server.start()
        cluster.wait_for_repair()
        if not wait_until(lambda: cluster.run_admin_command("list").returncode == 0, 20, 1):
            break
    results = [cluster.run_admin_command("list", server=member) for member in cluster.servers]
    exit_codes = [result.returncode for result in results]
    return any(exit_codes), f"attempt={attempt} list={exit_codes} {describe_result(results[0])}"


run_isolated(run_scenario)
