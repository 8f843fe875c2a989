"""X4: `get` of a file whose only copy is a lost object exits 1.

Steps: clip is exported to a mounted disk and evicted. The server stops, the archive is copied to
the data directory's device without clip's object, and the server starts with `trust_directory`.
Expected: get exits 1. Actual: every get exits 75.
Control: the copy is on another device.
"""
import shutil
from pathlib import Path

import harness


def main(is_control):
    harness.run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    disk = harness.ArchiveDisk()
    server = harness.Server().start(disk.config).require_readiness()
    server.export_files({"clip": harness.make_content(1)})
    server.stop()
    directory = Path("moved").absolute()
    directory.mkdir()
    if is_control:
        harness.run_command("mount", "-t", "tmpfs", "tmpfs", directory)
    shutil.copytree(disk.path, directory, dirs_exist_ok=True)
    [object_path] = directory.glob("truck-*/clip@*")
    object_path.unlink()
    disk.unmount()
    server.start(f'[export]\ndirectory = "{directory}"\ntrust_directory = true\nevict = false\n')
    server.require_readiness()
    if not harness.wait_until(lambda: server.get_file("clip").returncode == 1, 20):
        result = server.get_file("clip")
        raise harness.Violation(f"get exits {result.returncode}: {result.stderr}")
    return "get reports the lost object"


harness.run_script(main)
