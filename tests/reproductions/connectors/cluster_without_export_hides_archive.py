"""X12, L1: replacement members that once started without [export] report exported files as absent.

Steps: three servers export clip.mp4 to S3, and all hosts are replaced. The replacements start once
without [export], receive nothing, and are restarted with [export]. S3 answers throughout.
Expected: `get` of clip.mp4 returns its content, or exits 75 until the index is complete.
Actual: the replacements have formed a new cluster, and `get` exits 3.
Control: the replacements have [export] from their first start.
"""
from harness import (EXIT_ABSENT, Minio, Violation, make_content, require_condition, run_command,
                     run_script, start_cluster, start_servers)


def main(is_control):
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    config, content = Minio().get_config(), make_content("clip")
    servers = start_cluster([1, 2, 3], config)
    servers[0].export_files({"clip.mp4": content})
    for server in servers:
        server.wipe_disks()
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    if not is_control:
        for server in start_servers(servers, ""):
            server.stop()
    for server in servers:
        server.start(config)
    require_condition(lambda: servers[0].get_file("clip.mp4").returncode in (0, EXIT_ABSENT),
                      "exit code 0 or 3 of get")
    result = servers[0].get_file("clip.mp4")
    message = f"get of the exported clip.mp4 exits {result.returncode} {result.stderr}"
    if result.stdout != content:
        raise Violation(message)
    return message


run_script(main)
