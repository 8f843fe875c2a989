"""P9, X1: after a plain restart of a cluster, one unreadable manifest stops exports and evictions.

Steps: three servers export to S3, and stop with SIGTERM. S3 answers 500 to a GET of the latest
manifest, and serves all other requests. The servers start, and ten trucks send a file each.
Expected: the files are exported and evicted, since all disks have the content of that manifest.
Actual: each server that has not written the manifest repeats its startup pass and exports nothing.
Control: S3 serves that manifest too.
"""
import time

from harness import (
    Minio,
    Violation,
    forward_request,
    make_content,
    make_s3_error,
    run_command,
    run_script,
    start_cluster,
    start_http_server,
    start_servers,
    wait_until,
)


def main(is_control):
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    failing_keys = []

    def handle_request(request):
        if request.command == "GET" and request.path.split("?")[0].endswith(tuple(failing_keys)):
            return make_s3_error(500, "InternalError")
        return forward_request(request)

    minio = Minio()
    config = minio.get_config(url=start_http_server(handle_request))
    servers = start_cluster([1, 2, 3], config)
    for index in range(5):
        servers[0].export_files({f"old-{index}.bin": make_content(index)})
    for server in servers:
        server.require_eviction()
    for server in servers:
        server.stop()
    if not is_control:
        keys = minio.list_keys(includes_metadata=True)
        failing_keys.append(max(key for key in keys if "/index/" in key and "member" not in key))
    start_time = time.monotonic()
    start_servers(servers, config)
    print(f"ready after {time.monotonic() - start_time:.1f} s; failing_keys={failing_keys}")
    for index in range(10):
        servers[0].send_files({"new.bin": make_content(index)}, f"truck-{index}")
    is_evicted = wait_until(
        lambda: not any(server.get_metric("stored_bytes") for server in servers), 60
    )
    unexported_count = sum(not upload.get("export_key") for upload in servers[0].list_uploads())
    message = (
        f"unexported_count={unexported_count} "
        f"stored_bytes={[server.get_metric('stored_bytes') for server in servers]}"
    )
    if not is_evicted:
        raise Violation(f"after 60 s: {message} {[server.get_warnings() for server in servers]}")
    return message


run_script(main)
