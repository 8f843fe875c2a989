"""P7, L1, U6, U7, X8: a cluster on old backups completes its index from the archive.

Steps: three servers export to S3. Backup 1 is taken, 10 files are saved, and backup 2 is taken.
Then `clip` and a new `report` are saved and evicted, and `secret` is removed. After the disks'
loss, the operator restores backup 1, notices that there is a newer one, and restores backup 2.
Control: only backup 2 is restored.
Expected: the manifests complete the index, as for any old backup (docs/export.md).
Actual: the servers are ready, deny `clip`, return the old `report`, and list `secret`.
"""
import os
import time

from harness import (IS_CONTROL, Archive, copy_directory, run_isolated, start_cluster,
                     wait_for_eviction)


def copy_and_restart(servers, backup, is_restore):
    for server in servers:
        server.stop()
    for index, server in enumerate(servers):
        paths = [server.data_directory, f"{backup}-{index}"]
        copy_directory(*(reversed(paths) if is_restore else paths))
        server.start()
    for server in servers:
        server.wait_until_ready()


def run_scenario():
    Archive()
    servers = start_cluster(tables=Archive.TABLE)
    server, export_count = servers[0], 0
    for backup, names in (("backup-1", ["report", "secret"]),
                          ("backup-2", [f"log-{index}" for index in range(10)])):
        for name in names:
            server.send_file(name, os.urandom(50_000))
        export_count += len(names)
        wait_for_eviction(servers, export_count)
        copy_and_restart(servers, backup, is_restore=False)
    contents = {name: os.urandom(50_000) for name in ("clip", "report")}
    for name, content in contents.items():
        server.send_file(name, content)
    wait_for_eviction(servers, export_count + 2)
    server.remove_file("secret")
    for backup in ["backup-2"] if IS_CONTROL else ["backup-1", "backup-2"]:
        time.sleep(3)
        copy_and_restart(servers, backup, is_restore=True)
    time.sleep(20)
    wrong_answers = []
    for name, expected in contents.items():
        result = server.run_admin_command("get", name)
        if result.returncode == 3 or (result.returncode == 0 and result.stdout != expected):
            wrong_answers.append(f"get {name} exits {result.returncode} without the latest bytes")
    if any(row["name"] == "secret" for row in server.list_rows()):
        wrong_answers.append("list shows the removed file")
    return bool(wrong_answers), f"20 s after readiness: {wrong_answers=}"


run_isolated(run_scenario)
