"""O8, U6, U7: a second upgrade applies the records of a trial that was rolled back.

Steps: copy the data directory and the archive's .haul/ as CHANGELOG.md prescribes, and upgrade.
Under 0.2, send a.bin and remove b.bin. Return to 0.1.1 by copying both back; `cp -a`, like
`aws s3 sync`, leaves 0.2's additional files in .haul/.
Send a newer a.bin, and b.bin again. Upgrade.
Expected: both files are as 0.1.1 last saved them.
Actual: the trial's a.bin is the latest, and the trial's tombstone deletes b.bin.
--control: .haul/ is deleted before its copy is restored.
"""
import hashlib
import os
import shutil

from harness import (HAUL, IS_CONTROL, TRUCK, Server, create_archive, describe_result, require,
                     run_command, run_isolated)


def restart_server(server, binary):
    server.stop()
    server.binary = binary
    server.start().wait_until_ready()


def read_files(server):
    return [server.run_admin("get", "--truck", TRUCK, name, binary=server.binary).stdout
            for name in ("a.bin", "b.bin")]


def check():
    server = Server(1, create_archive() + "evict = false\n")
    restart_server(server, os.environ["OLD_HAUL"])
    server.send_file("b.bin", b"b")
    server.wait_for_export(1)
    server.stop()
    run_command("cp", "-a", server.data_directory, "data-copy")
    run_command("cp", "-a", "archive/.haul", "haul-copy")
    restart_server(server, HAUL)
    server.send_file("a.bin", b"trial")
    server.wait_for_export(2)
    removal = server.run_admin("remove", "--truck", TRUCK, "--sha256",
                               hashlib.sha256(b"b").hexdigest(), "b.bin")
    require(removal.returncode == 0, describe_result(removal))
    server.stop()
    shutil.rmtree(server.data_directory)
    run_command("cp", "-a", "data-copy", server.data_directory)
    if IS_CONTROL:
        shutil.rmtree("archive/.haul")
    run_command("cp", "-aT", "haul-copy", "archive/.haul")
    restart_server(server, os.environ["OLD_HAUL"])
    server.send_file("a.bin", b"newest")
    server.send_file("b.bin", b"b")
    expected = [b"newest", b"b"]
    require(read_files(server) == expected, "0.1.1 returns both files")
    restart_server(server, HAUL)
    contents = read_files(server)
    return contents != expected, f"get returns {contents}, expected {expected}"


run_isolated(check)
