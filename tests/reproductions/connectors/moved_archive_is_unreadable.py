"""X1, docs/export.md#directories: "Set `trust_directory` after moving the archive".

Steps: clip is exported to a mounted disk and evicted. The server stops, `cp -r` copies the archive
to the data directory's device, and the server starts on that copy with `trust_directory`.
Expected: get returns clip. Actual: every get exits 75, although the object is intact.
Control: `cp -a`, which preserves the modification times to the nanosecond.
"""
from pathlib import Path

import harness


def main(is_control):
    harness.run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    disk, content = harness.ArchiveDisk(), harness.make_content(1)
    server = harness.Server().start(disk.config).require_readiness()
    server.export_files({"clip": content})
    server.stop()
    directory = Path("moved").absolute()
    harness.run_command("cp", "-a" if is_control else "-r", disk.path, directory)
    disk.unmount()
    server.start(f'[export]\ndirectory = "{directory}"\ntrust_directory = true\nevict = false\n')
    server.require_readiness()
    if not harness.wait_until(lambda: server.get_file("clip").stdout == content, 20):
        result = server.get_file("clip")
        raise harness.Violation(f"get exits {result.returncode}: {result.stderr}")
    return "get returns clip from the moved archive"


harness.run_script(main)
