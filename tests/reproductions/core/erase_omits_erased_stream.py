"""O4: `erase` lists and counts every version whose bytes it has deleted.

Steps: three healthy servers export to S3. Thirty idle `send -` have each committed 1 MiB. Each gets
one more byte while `erase --before` runs. This race is repeated for up to 70 s.
Expected: `erase` lists each stream whose bytes are deleted.
Actual: it exits with 0 and omits one, whose sender fails with "the upload was removed".
Needs MINIO and boto3. Control: the byte follows `erase`.
"""
import contextlib
import os
import random
import threading
import time

from harness import (IS_CONTROL, MIB, Cluster, require_condition, require_success, run_isolated,
                     wait_until)
from harness_s3 import EXPORT_TABLE, start_minio


def append_byte(sender):
    with contextlib.suppress(BrokenPipeError):
        os.write(sender.handle.stdin.fileno(), b"x")


def list_unreported_streams(cluster, prefix):
    content = os.urandom(MIB)
    senders = {name: cluster.start_sender("-", "--name", name, servers=cluster.servers[1:2])
               for name in (f"{prefix}{index:02}" for index in range(30))}
    for sender in senders.values():
        sender.handle.stdin.write(content)
        sender.handle.stdin.flush()
    require_condition(
        lambda: all(sender.get_committed_offset() == MIB for sender in senders.values()),
        30, "the commits")
    time.sleep(3)
    cutoff = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
    arguments = ("erase", "--prefix", prefix, "--before", cutoff)
    start_time = time.monotonic()
    require_success(cluster.run_admin_command(*arguments, "--dry-run"))
    duration_s = time.monotonic() - start_time
    timers = [threading.Timer(2 if IS_CONTROL else random.uniform(1, 3) * duration_s,
                              append_byte, [sender]) for sender in senders.values()]
    for timer in timers:
        timer.start()
    output = require_success(cluster.run_admin_command(*arguments, "--yes")).stdout.decode()
    for timer, sender in zip(timers, senders.values()):
        timer.join()
        sender.handle.stdin.close()
    wait_until(lambda: all(sender.handle.poll() is not None for sender in senders.values()), 2)
    return [
        name for name, sender in senders.items()
        if name not in output and "was removed" in sender.log_path.read_text()
        and not cluster.run_admin_command("get", name, "--partial").stdout.startswith(content)
    ]


def run_scenario(directory):
    start_minio(directory)
    cluster = Cluster(directory, 3, EXPORT_TABLE).start()
    deadline = time.monotonic() + 70
    round_count, unreported_names = 0, []
    while not unreported_names and time.monotonic() < deadline:
        unreported_names = list_unreported_streams(cluster, f"stream-{round_count}-")
        round_count += 1
    return bool(unreported_names), f"{unreported_names=} {round_count=}"


run_isolated(run_scenario)
