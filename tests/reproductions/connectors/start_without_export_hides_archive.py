"""X12, X8, L1: a replacement host that once started without [export] never restores its index.

Steps: a single server exports clip.mp4 to S3, and its host is replaced. The new server is started
once before [export] is configured, and receives nothing. It is restarted with [export] while S3
answers 503. A truck sends a file. S3 returns, and the server is restarted with `cluster_id`.
Expected: `get` and `send` exit 75 until the archive has answered, and then `get` returns clip.mp4.
Actual: `get` exits 3 during the outage, after it, and after the restart with `cluster_id`.
Control: the new server has [export] from its first start.
"""
import threading

from harness import (BUCKET, EXIT_ABSENT, Minio, Server, Violation, forward_request, make_content,
                     make_s3_error, run_script, start_http_server, wait_until)


def main(is_control):
    minio, outage = Minio(), threading.Event()
    url = start_http_server(lambda request: make_s3_error(503, "SlowDown") if outage.is_set()
                            else forward_request(request))
    config, content = minio.get_config(url=url), make_content("clip")
    server = Server().start(config).require_readiness()
    server.export_files({"clip.mp4": content})
    owner = minio.client.get_object(Bucket=BUCKET, Key=".haul/cluster-id")["Body"].read().decode()
    server.wipe_disks()
    if not is_control:
        server.start("").require_readiness()
        server.stop()
    outage.set()
    is_ready = server.start(config).wait_for_readiness(10)
    exit_codes = [server.get_file("clip.mp4").returncode]
    if is_ready:
        server.send_files({"new.bin": make_content("new")})
    outage.clear()
    wait_until(lambda: server.get_file("clip.mp4").stdout == content, 15)
    exit_codes.append(server.get_file("clip.mp4").returncode)
    server.stop()
    server.start(minio.get_config(f'cluster_id = "{owner.strip()}"', url=url)).require_readiness()
    exit_codes.append(server.get_file("clip.mp4").returncode)
    message = f"get clip.mp4 exits {exit_codes} during the outage, after it, and with cluster_id"
    if EXIT_ABSENT in exit_codes:
        raise Violation(f"{message}; warnings={server.get_warnings()}")
    return message


run_script(main)
