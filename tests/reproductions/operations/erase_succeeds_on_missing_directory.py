"""C13, L1, O4: a server that knows its data directory is missing calls files absent, except in get.

Steps: a single server saves a file and stops. Its data directory is moved away, and the server
starts. Run `remove`, `erase` and `list`. Restore the directory, as the server's message advises.
Expected: exit code 75, as from `get`, or the file stays removed.
Actual: `remove` exits 3, `erase` exits 0, `list` exits 0 without a row; then the file is readable.
--control: the directory is not moved.
"""
import shutil

from harness import (EXIT_NOT_FOUND, IS_CONTROL, TRUCK, Server, require_condition, run_isolated)


def check():
    server = Server(1).start().wait_until_ready()
    server.send_file("clip.mp4", b"content")
    sha256 = server.list_versions()[0]["sha256"]
    server.stop()
    if not IS_CONTROL:
        server.data_directory.rename("moved")
    server.start()
    require_condition(lambda: server.run_admin("list").returncode == 0, 30, "an answer to list")
    row_count = len(server.list_versions())
    download = server.get_file("clip.mp4")
    removal = server.run_admin("remove", "--truck", TRUCK, "--sha256", sha256, "clip.mp4")
    erasure = server.run_admin("erase", "--truck", TRUCK, "--yes")
    server.stop()
    if not IS_CONTROL:
        shutil.rmtree(server.data_directory)
        shutil.move("moved", server.data_directory)
    server.start().wait_until_ready()
    is_readable = server.get_file("clip.mp4").stdout == b"content"
    return is_readable and (removal.returncode == EXIT_NOT_FOUND or erasure.returncode == 0), (
        f"exit codes: get={download.returncode} remove={removal.returncode} "
        f"erase={erasure.returncode} ({erasure.stdout.decode().strip()!r}); list had "
        f"row_count={row_count}; the file is readable afterwards: {is_readable}")


run_isolated(check)
