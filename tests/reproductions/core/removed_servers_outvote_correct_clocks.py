"""O4, P8: `erase --older-than` keeps a new file if every member has a correct clock.

Steps: migrate from four servers that are 2 days slow to three with correct clocks. Remove and stop
the old ones. Save a file, reboot the new ones, and run `erase --older-than 1d`.
Expected: the file stays. Actual: it is dated 2 days back, and erased.
Control: the new servers restart before the upload.
"""
import json
import os
import time

from harness import (IS_CONTROL, Cluster, describe_result, make_clock_environment,
                     parse_json_lines, require_condition, require_success, run_command, run_haul,
                     run_isolated)


def change_membership(cluster, *arguments):
    require_condition(
        lambda: run_haul("cluster", *arguments, "--etcd", cluster.ETCD_URL).returncode == 0,
        60, f"cluster {arguments}")


def restart_servers(cluster):
    for server in cluster.servers:
        server.stop()
    for server in cluster.servers:
        server.start()
    cluster.wait_for_repair()


def run_scenario(directory):
    issuer_environment = make_clock_environment("-3d")  # For validity by a slow clock.
    os.environ.update(issuer_environment)
    cluster = Cluster(directory, 7, use_etcd=True)
    cluster.get_credentials("truck", "truck-1")
    for variable in issuer_environment:
        del os.environ[variable]
    old_servers, new_servers = cluster.servers[:4], cluster.servers[4:]
    entries = json.loads(cluster.map_path.read_text())["servers"]
    cluster.map_path.write_text(json.dumps({"servers": entries[:4]}))
    for server in old_servers:
        server.environment = make_clock_environment("-2d")
    cluster.servers = old_servers
    cluster.start()
    for server in new_servers:
        server.start()
        change_membership(cluster, "add", server.name, "--listen", server.listen,
                          "--peer", server.peer)
    for server in old_servers:
        change_membership(cluster, "remove", server.name)
        server.stop()
    cluster.servers = new_servers
    cluster.wait_for_repair()
    if IS_CONTROL:
        restart_servers(cluster)
    time.sleep(10)
    require_success(cluster.send_file("clip", os.urandom(1000)))
    [entry] = parse_json_lines(require_success(cluster.run_admin_command("list", "--json")).stdout)
    print(f"completion_time={entry['completion_time']} now={time.asctime(time.gmtime())}")
    boot_id_path = cluster.write_source("boot_id", b"next-boot\n")
    run_command("mount", "--bind", boot_id_path, "/proc/sys/kernel/random/boot_id")
    restart_servers(cluster)
    erasure = require_success(cluster.run_admin_command("erase", "--older-than", "1d", "--yes"))
    print(erasure.stdout.decode().splitlines()[-1])
    download = cluster.run_admin_command("get", "clip")
    return download.returncode != 0, f"get: {describe_result(download)}"


run_isolated(run_scenario)
