"""O6: SIGTERM ends a server, also during a blocked start.

Steps: put the credentials on a mount that does not answer (FUSE), start a server, send SIGTERM.
Expected: it exits within 25 s. Actual: it ignores the signal.
Control: the data directory is on that mount instead.
"""
import ctypes
import os
import signal
import time

from harness import IS_CONTROL, Cluster, run_isolated, wait_until


def mount_unresponsive_file_system(path):
    descriptor = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0".encode()
    if ctypes.CDLL(None, use_errno=True).mount(b"test", bytes(path), b"fuse", 0, options):
        raise OSError(ctypes.get_errno(), f"cannot mount path={path}")


def run_scenario(directory):
    [server] = Cluster(directory, 1).servers
    mount_unresponsive_file_system(server.disk_directory if IS_CONTROL else server.credentials)
    server.start()
    time.sleep(2)
    if server.handle.poll() is not None:
        raise RuntimeError(f"the start did not block: exit_code={server.handle.returncode}")
    server.handle.send_signal(signal.SIGTERM)
    has_exited = wait_until(lambda: server.handle.poll() is not None, 25)
    return not has_exited, f"exit_code={server.handle.returncode} after SIGTERM"


run_isolated(run_scenario)
