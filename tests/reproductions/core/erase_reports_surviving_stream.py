"""O4: a version that `erase` reports as erased has no bytes afterwards.

Steps: on three healthy servers, ten idle `send -` have each committed 1 MiB. Each gets one more
byte while `erase --before` runs, and then its input ends. This is repeated up to ten times.
Pauses of 20 ms of the server that runs the erasure widen the race.
Expected: `get` finds no stream that `erase` has listed. Actual: it returns all bytes of one.
Control: the byte follows `erase`.
"""
import contextlib
import os
import random
import signal
import threading
import time

from harness import (IS_CONTROL, MIB, Cluster, require_condition, require_success, run_isolated,
                     wait_until)


def append_byte(sender):
    with contextlib.suppress(BrokenPipeError):
        os.write(sender.handle.stdin.fileno(), b"x")


@contextlib.contextmanager
def pause_repeatedly(server):
    is_finished = threading.Event()

    def send_signals():
        while not is_finished.wait(0.0005):
            server.handle.send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            server.handle.send_signal(signal.SIGCONT)

    thread = threading.Thread(target=send_signals)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def list_surviving_streams(cluster, prefix):
    content = os.urandom(MIB)
    senders = {name: cluster.start_sender("-", "--name", name, servers=cluster.servers[1:2])
               for name in (f"{prefix}{index}" for index in range(10))}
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
    with pause_repeatedly(cluster.servers[0]):
        require_success(cluster.run_admin_command(*arguments, "--dry-run"))
    duration_s = time.monotonic() - start_time
    timers = [threading.Timer(3 if IS_CONTROL else random.uniform(1, 2.5) * duration_s,
                              append_byte, [sender]) for sender in senders.values()]
    for timer in timers:
        timer.start()
    with pause_repeatedly(cluster.servers[0]):
        output = require_success(cluster.run_admin_command(*arguments, "--yes")).stdout.decode()
    for timer, sender in zip(timers, senders.values()):
        timer.join()
        sender.handle.stdin.close()
    wait_until(lambda: all(sender.handle.poll() is not None for sender in senders.values()), 2)
    names = [name for name in senders if name in output
             and cluster.run_admin_command("get", name).stdout.startswith(content)]
    for name in names:
        print(output, senders[name].log_path.read_text(), sep="\n")
    return names


def run_scenario(directory):
    cluster = Cluster(directory).start()
    for round_index in range(10):
        if surviving_names := list_surviving_streams(cluster, f"stream-{round_index}-"):
            break
    return bool(surviving_names), f"{surviving_names=}"


run_isolated(run_scenario)
