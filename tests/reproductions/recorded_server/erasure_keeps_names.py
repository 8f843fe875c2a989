"""O4 (RS21): erase leaves no trace of a file.

Steps: a server saves and exports a file. Erase its truck's files, and stop the server.
Expected: neither the data directory nor the archive contains the file's name or SHA-256.
Actual: both contain both.
Control: the truck sends another file instead, which is erased likewise.
"""
import hashlib
from pathlib import Path

from harness import IS_CONTROL, Server, run_command, run_isolated, wait_for_eviction

NAME, CONTENT = "driver-jane-doe.mp4", b"personal data"
ARCHIVE_DIRECTORY = Path("/mnt")  # In the private mount namespace.


def run_scenario():
    run_command("mount", "-t", "tmpfs", "tmpfs", ARCHIVE_DIRECTORY)
    server = Server(tables=f'[export]\ndirectory = "{ARCHIVE_DIRECTORY}"\ntrust_directory = true\n')
    server.start().wait_until_ready()
    server.send_file(*(("other.bin", b"other") if IS_CONTROL else (NAME, CONTENT)))
    wait_for_eviction([server], 1)
    result = server.run_admin_command("erase", "--yes")
    assert result.returncode == 0, f"erase: {result.stderr=}"
    assert not server.list_rows(), "list shows a version after erase"
    server.stop()
    digest = hashlib.sha256(CONTENT)
    patterns = {"name": NAME.encode(), "sha256": digest.digest(),
                "sha256_hex": digest.hexdigest().encode()}
    matches = [(label, path.name) for directory in (server.data_directory, ARCHIVE_DIRECTORY)
               for path in directory.rglob("*") if path.is_file() and path.name != "access.log"
               for label, pattern in patterns.items() if pattern in path.read_bytes()]
    return bool(matches), f"after erase: {matches=}"


run_isolated(run_scenario)
