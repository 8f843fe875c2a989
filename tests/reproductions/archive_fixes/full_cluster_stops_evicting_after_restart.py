"""C12: full disks evict nothing after a plain restart of the cluster.

Steps: three servers export 1,500 small files while the webhook answers 500. S3 then refuses a
clip, and another program fills the disks. The webhook recovers. The servers stop with SIGTERM,
S3 recovers, and the servers start.
Expected: the clip is exported and evicted, which frees space.
Actual: the manifests have delivery records that the full disks refuse, so the startup pass never
ends, and exports and evictions wait for it.
Control: S3 recovers without the restart.
"""
import time
from pathlib import Path

from harness import (
    Minio,
    Server,
    Violation,
    fetch_url,
    forward_request,
    make_content,
    make_s3_error,
    run_command,
    run_script,
    start_http_server,
    start_servers,
    wait_until,
    write_map,
)


def mount_data_disk(server):
    path = Path(f"{server.name}-disk").absolute()
    path.mkdir()
    run_command("mkfs.ext4", "-q", "-m", "0", "-b", "4096", f"{path}.img", "500M")
    run_command("mount", "-o", "loop", f"{path}.img", path)
    server.data_directory = path / "data"


def fill_disk(server):
    path = server.data_directory.with_name("filler")
    run_command("fallocate", "-l", "1G", path, check=False)
    run_command("dd", "if=/dev/zero", f"of={path}.tail", "bs=4k", check=False)


def main(is_control):
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    webhook_status, is_clip_refused = 500, True

    def handle_request(request):
        if is_clip_refused and "clip" in request.path:
            return make_s3_error(503, "SlowDown")
        return forward_request(request)

    webhook_url = start_http_server(lambda request: (webhook_status, {}, b""))
    config = (
        '[storage]\nminimum_free_space = "1MiB"\n'
        + Minio().get_config(url=start_http_server(handle_request))
        + f'[export.webhook]\nurl = "{webhook_url}/"\n'
    )
    servers = [Server(index) for index in (1, 2, 3)]
    write_map(servers)
    for server in servers:
        mount_data_disk(server)
    start_servers(servers, config)
    servers[0].export_files({f"log-{index}": make_content(index, 100) for index in range(1500)})
    servers[0].send_files({"clip": make_content("clip", 48 << 20)})
    time.sleep(13)  # A server frees its preallocated space after 10 s.
    for server in servers:
        fill_disk(server)
    webhook_status = 200
    wait_until(lambda: any("records only removals" in server.read_log() for server in servers), 45)
    time.sleep(3)
    print(*(server.get_warnings() for server in servers), sep="\n")
    if not is_control:
        for server in servers:
            server.stop()
    is_clip_refused = False
    if not is_control:
        for server in servers:
            server.start(config)
        time.sleep(5)
    is_evicted = wait_until(
        lambda: not any(server.get_metric("stored_bytes") for server in servers), 90
    )
    message = f"stored_bytes={[server.get_metric('stored_bytes') for server in servers]}"
    if not is_evicted:
        for server in servers:
            print(fetch_url(server.host, 7402, "/readyz"), server.get_warnings())
        raise Violation(f"90 s after the recovery of S3: {message}")
    return message


run_script(main)
