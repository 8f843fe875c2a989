"""In a case-insensitive archive directory, the removal of one file loses another.

Requires mkfs.exfat and mount.exfat-fuse on PATH (Debian: exfatprogs, exfat-fuse).
Steps: a server exports and evicts clip.mp4 and CLIP.mp4, of equal content, to a directory on exFAT.
The operator removes clip.mp4.
Expected: `get` returns CLIP.mp4, or the server refuses the directory at its start.
Actual: both names had one object, which the removal has deleted.
Control: the second name is other.mp4.
"""
from pathlib import Path

from harness import Refusal, Server, Violation, make_content, run_command, run_script


def mount_exfat(path):
    path.mkdir()
    run_command("truncate", "--size", "64M", "archive.img")
    run_command("mkfs.exfat", "archive.img")
    device = run_command("losetup", "--find", "--show", "archive.img").stdout.decode().strip()
    try:
        run_command("mount.exfat-fuse", device, path)
    finally:
        run_command("losetup", "--detach", device)  # Deferred until the device's last close.


def main(is_control):
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    archive_directory, content = Path("archive").absolute(), make_content("clip")
    mount_exfat(archive_directory)
    try:
        server = Server().start(f'[export]\ndirectory = "{archive_directory}"\n')
        server.require_readiness()
    except Refusal as refusal:
        if "case" not in str(refusal):
            raise
        return str(refusal)
    second_name = "other.mp4" if is_control else "CLIP.mp4"
    server.export_files({"clip.mp4": content})
    server.export_files({second_name: content})
    assert server.get_file(second_name).stdout == content
    removal = server.remove_file("clip.mp4", content)
    assert removal.returncode == 0, removal.stderr
    result = server.get_file(second_name)
    message = (f"after the removal of clip.mp4, get of {second_name} exits {result.returncode} "
               f"{result.stderr}")
    if result.stdout != content:
        raise Violation(message)
    return message


run_script(main)
