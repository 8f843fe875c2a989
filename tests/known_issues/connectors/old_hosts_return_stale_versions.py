"""P7, U6: a cluster on its old hosts returns a replaced version as the latest while S3 is down.

Steps: three servers export to S3 and move to new hosts, with copies of their data directories and
an empty /dev/shm. They export a second version of clip.bin, and return to the old directories and
the old /dev/shm while S3 answers 503.
Expected: `get` returns the second version, or exits 75 until the index is complete.
Actual: the servers are ready, and `get` returns the first version.
Control: the old hosts were rebooted, so their /dev/shm is empty.
"""
from harness import (
    Minio,
    check_restored_file,
    forward_request,
    make_content,
    make_s3_error,
    run_command,
    run_script,
    start_cluster,
    start_http_server,
    start_servers,
)


def mount_empty_shared_memory():
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")


def main(is_control):
    mount_empty_shared_memory()
    is_archive_down = False
    url = start_http_server(
        lambda request: make_s3_error(503, "SlowDown")
        if is_archive_down
        else forward_request(request)
    )
    config, content = Minio().get_config(url=url), make_content("later")
    servers = start_cluster([1, 2, 3], config)
    is_archive_down = True  # Keeps the first version on the disks.
    servers[0].send_files({"clip.bin": make_content("first")})
    for server in servers:
        server.stop()
    is_archive_down = False
    old_paths = [server.data_directory for server in servers]
    for server, old_path in zip(servers, old_paths):
        server.data_directory = old_path.with_name(f"{server.name}-new-host")
        run_command("cp", "-a", old_path, server.data_directory)
    mount_empty_shared_memory()
    start_servers(servers, config)
    servers[0].export_files({"clip.bin": content})
    for server, old_path in zip(servers, old_paths):
        server.stop()
        server.data_directory = old_path
    run_command("umount", "/dev/shm")  # Exposes the tmpfs of the old hosts.
    if is_control:
        mount_empty_shared_memory()
    is_archive_down = True
    for server in servers:
        server.start(config)
    return check_restored_file(servers[0], "clip.bin", content, "on the old hosts")


run_script(main)
