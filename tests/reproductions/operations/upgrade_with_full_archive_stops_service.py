"""O8, C12, X6: after an upgrade from 0.1.1 with a full archive, the server answers nothing.

Steps: a 0.1.1 server exports clip.mp4. The archive fills up; 0.1.1 goes on accepting uploads.
Upgrade. Expected: as with 0.2.0, the server becomes ready, and `get` returns clip.mp4.
Actual: it stays unready, and `get` and `remove` exit 75.
--control: the archive has space.
"""
import hashlib
import os
import subprocess

from harness import (HAUL, IS_CONTROL, TRUCK, Server, describe_result, mount_tmpfs, run_isolated,
                     wait_until)

CONTENT = os.urandom(100_000)


def check():
    archive = mount_tmpfs("archive", "1m")
    server = Server(1, f'[export]\ndirectory = "{archive}"\ntrust_directory = true\n')
    server.binary = os.environ["OLD_HAUL"]
    server.start().wait_until_ready().send_file("clip.mp4", CONTENT)
    server.wait_for_export(1)
    wait_until(lambda: server.get_metrics()["haul_stored_bytes"] == 0, 20)
    if not IS_CONTROL:
        subprocess.run(["cp", "/dev/zero", archive / "filler"], capture_output=True)
    server.send_file("later.mp4", CONTENT)
    server.stop()
    server.binary = HAUL
    is_ready = wait_until(server.start().is_ready, 40)
    download = server.get_file("later.mp4")
    removal = server.run_admin("remove", "--truck", TRUCK, "--sha256",
                               hashlib.sha256(CONTENT).hexdigest(), "clip.mp4")
    return (not is_ready or download.stdout != CONTENT,
            f"is_ready={is_ready} get: {describe_result(download)} "
            f"remove: {describe_result(removal)}")


run_isolated(check)
