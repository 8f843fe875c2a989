"""X8, X12, P7: replacement servers that export with a mistyped prefix deny earlier files.

Steps: three servers export a file below prod/, and lose their disks. Their replacements start with
the prefix prdo/, and export an upload. The operator corrects the prefix and restarts them.
Expected: `get` returns the file, or exits 75 as after a first start without [export].
Actual: the servers are ready, and `get` exits 3.
Control: the first start of the replacements has no [export] instead.
"""
from harness import (
    Minio,
    check_restored_file,
    make_content,
    run_command,
    run_script,
    start_cluster,
    start_servers,
)


def main(is_control):
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    minio, content = Minio(), make_content("clip")
    config = minio.get_config(prefix="prod/")
    servers = start_cluster([1, 2, 3], config)
    servers[0].export_files({"clip.bin": content})
    for server in servers:
        server.wipe_disks()
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    start_servers(servers, "" if is_control else minio.get_config(prefix="prdo/"))
    if not is_control:
        servers[0].export_files({"new.bin": make_content("new")})
    for server in servers:
        server.stop()
    for server in servers:
        server.start(config)
    return check_restored_file(servers[0], "clip.bin", content, "with the corrected prefix")


run_script(main)
