"""P7, L1: a cluster that returns to its old hosts reports newer exported files as absent.

Steps: three servers export to S3 and move to new hosts, with copies of their data directories and
an empty /dev/shm. They export later.bin, and return to the old directories and the old /dev/shm.
Expected: `get` of later.bin returns its content, or exits 75 until the index is complete.
Actual: the servers are ready, and `get` exits 3.
Control: the old hosts were rebooted, so their /dev/shm is empty.
"""
from harness import (EXIT_ABSENT, Minio, Violation, make_content, require_condition, run_command,
                     run_script, start_cluster, start_servers)


def mount_empty_shared_memory():
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")


def main(is_control):
    mount_empty_shared_memory()
    config, content = Minio().get_config(), make_content("later")
    servers = start_cluster([1, 2, 3], config)
    servers[0].export_files({"first.bin": make_content("first")})
    for server in servers:
        server.stop()
    old_paths = [server.data_directory for server in servers]
    for server, old_path in zip(servers, old_paths):
        server.data_directory = old_path.with_name(f"{server.name}-new-host")
        run_command("cp", "-a", old_path, server.data_directory)
    mount_empty_shared_memory()
    start_servers(servers, config)
    servers[0].export_files({"later.bin": content})
    for server, old_path in zip(servers, old_paths):
        server.stop()
        server.data_directory = old_path
    run_command("umount", "/dev/shm")  # Exposes the tmpfs of the old hosts.
    if is_control:
        mount_empty_shared_memory()
    start_servers(servers, config)
    require_condition(lambda: servers[0].get_file("later.bin").returncode in (0, EXIT_ABSENT),
                      "exit code 0 or 3 of get")
    result = servers[0].get_file("later.bin")
    message = f"get of the exported later.bin exits {result.returncode} {result.stderr}"
    if result.stdout != content:
        raise Violation(message)
    return message


run_script(main)
