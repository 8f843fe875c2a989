"""docs/versions.md: `send -` fails once a tombstone covers its committed bytes.

Steps: on three healthy servers, ten idle `send -` have each committed 2 MiB. Each gets one more
byte while `erase --before` runs, and then its input ends. This is repeated up to six times.
Expected: each sender saves its stream, or exits with 1 ("was removed"), within 15 s.
Actual: one stalls until its deadline, and exits with 75. Control: the byte follows `erase`.
"""
import contextlib
import os
import random
import threading
import time

from harness import (IS_CONTROL, MIB, Cluster, require_condition, require_success, run_isolated,
                     wait_until)


def append_byte(sender):
    with contextlib.suppress(BrokenPipeError):
        os.write(sender.handle.stdin.fileno(), b"x")


def list_stalled_streams(cluster, prefix):
    content = os.urandom(2 * MIB)
    senders = {f"{prefix}{index}": cluster.start_sender("-", "--name", f"{prefix}{index}")
               for index in range(10)}
    for sender in senders.values():
        sender.handle.stdin.write(content)
        sender.handle.stdin.flush()
    require_condition(
        lambda: all(sender.get_committed_offset() == len(content) for sender in senders.values()),
        30, "the commits")
    time.sleep(3)
    cutoff = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
    start_time = time.monotonic()
    arguments = ("erase", "--prefix", prefix, "--before", cutoff)
    require_success(cluster.run_admin_command(*arguments, "--dry-run"))
    duration_s = time.monotonic() - start_time
    timers = [threading.Timer(2 if IS_CONTROL else random.uniform(0.5, 3) * duration_s,
                              append_byte, [sender]) for sender in senders.values()]
    for timer in timers:
        timer.start()
    output = require_success(cluster.run_admin_command(*arguments, "--yes")).stdout.decode()
    for timer, sender in zip(timers, senders.values()):
        timer.join()
        sender.handle.stdin.close()
    start_time = time.monotonic()
    wait_until(lambda: all(sender.handle.poll() is not None for sender in senders.values()), 15)
    stalled_names = [name for name, sender in senders.items() if sender.handle.poll() is None]
    for name in stalled_names:
        exit_code = senders[name].handle.wait(70)
        download = cluster.run_admin_command("get", "--partial", name)
        print(f"{name}: is_erased={name in output} {exit_code=} "
              f"duration_s={time.monotonic() - start_time:.0f} "
              f"get: exit_code={download.returncode} size={len(download.stdout)} "
              f"{senders[name].log_path.read_text().splitlines()[-1][-300:]!r}")
    return stalled_names


def run_scenario(directory):
    cluster = Cluster(directory).start()
    for round_index in range(6):
        if stalled_names := list_stalled_streams(cluster, f"stream-{round_index}-"):
            break
    return bool(stalled_names), f"{stalled_names=}"


run_isolated(run_scenario)
