"""S7: a full disk tears a line of access.log, and the next entry is appended to the fragment.

Steps: download a file until the log has crossed a block boundary on a full disk. Free the space,
and remove the file.
Expected: access.log has a JSON line for the removal, which succeeded on a healthy disk.
Actual: the entry is part of a line that is not JSON, and the server's log lacks it too.
Control: the disk is never full.
"""

import json
from pathlib import Path

from harness import IS_CONTROL, TRUCK, Server, issue_credentials, run_command, run_scenario


def is_removal(line):
    try:
        return json.loads(line)["method"] == "DELETE"
    except ValueError:
        return False


def check_access_log():
    directory = Path("server-1-data")
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", directory)
    Path("server.toml").write_text('storage.minimum_free_space = "1MiB"\n')
    server = Server()
    server.arguments = ["--config", "server.toml"]
    server.start().wait_until_ready()
    assert server.send_file(issue_credentials("truck", TRUCK)) == 0
    [upload] = server.read_objects("list")
    server.run_admin("get", "--truck", TRUCK, upload["name"])
    if not IS_CONTROL:
        run_command("dd", "if=/dev/zero", f"of={directory}/filler", "bs=1M", check=False)
    for _ in range(20):
        server.run_admin("get", "--truck", TRUCK, upload["name"])
    (directory / "filler").unlink(missing_ok=True)
    server.run_admin("remove", "--truck", TRUCK, "--sha256", upload["sha256"], upload["name"])
    lines = (directory / "access.log").read_text().splitlines()
    return any(map(is_removal, lines)), (
        f"the last line is {lines[-1]}; the server's log has the removal: "
        f"{'DELETE' in server.read_log()}")


run_scenario(check_access_log)
