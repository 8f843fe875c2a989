"""S7: after access.log is shipped and replaced by an empty file, no later entry is recorded.

Steps: remove a file, so that access.log exists. Do what logrotate does with `create` and
`compress`: move the log away, create an empty one, delete the moved one, and reload the server.
Remove a second file.
Expected: access.log or the server's log records the second removal.
Actual: neither does; the server writes to the deleted file and syncs the empty one.
Control: the log is truncated in place.
"""

from pathlib import Path

from harness import IS_CONTROL, TRUCK, Server, issue_credentials, run_scenario


def check_access_log():
    server = Server().start()
    credentials = issue_credentials("truck", TRUCK)
    assert server.send_file(credentials) == server.send_file(credentials) == 0
    first, second = server.read_objects("list")
    log_path = Path("server-1-data/access.log")
    server.run_admin("remove", "--truck", TRUCK, "--sha256", first["sha256"], first["name"])
    assert first["name"] in log_path.read_text()
    if not IS_CONTROL:
        log_path.unlink()
    log_path.write_text("")
    server.reload()
    server.run_admin("remove", "--truck", TRUCK, "--sha256", second["sha256"], second["name"])
    is_recorded = any(second["name"] in line and '"requested"' in line
                      for line in (log_path.read_text() + server.read_log()).splitlines())
    return is_recorded, f"`remove` exited with 0; it is recorded: {is_recorded}"


run_scenario(check_access_log)
