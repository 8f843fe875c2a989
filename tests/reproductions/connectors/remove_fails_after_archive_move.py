"""X6, O4: after the documented move of an archive to a local directory, no removal works.

Steps: a server exports and evicts clip.mp4 to a mounted disk. The archive is copied to a directory
on the data directory's device, and `trust_directory` is set, as docs/export.md#directories says.
Expected: `remove` deletes the object. Actual: it exits 75 each time, and the object stays.
Control: the archive stays on its disk.
"""
import time
from pathlib import Path

from harness import ArchiveDisk, Server, Violation, make_content, run_command, run_script


def main(is_control):
    archive, content = ArchiveDisk(), make_content("clip")
    server = Server().start(archive.config).require_readiness()
    server.export_files({"clip.mp4": content})
    server.stop()
    path = archive.path if is_control else Path("moved").absolute()
    if not is_control:
        run_command("cp", "-a", archive.path, path)
    server.start(f'[export]\ndirectory = "{path}"\ntrust_directory = true\nevict = false\n')
    assert server.require_readiness().get_file("clip.mp4").stdout == content
    for _ in range(5):
        result = server.remove_file("clip.mp4", content)
        if not any(path.glob("truck-1/clip@*")):
            return "the object is deleted"
        time.sleep(3)
    raise Violation(f"the object stays; remove exits {result.returncode}: {result.stderr}")


run_script(main)
