"""P7, docs/versions.md: a stream continues after a fence, however many erasures have failed.

Steps: `send -` runs on three servers, one of which runs PREVIOUS_HAUL. Six times, it commits some
bytes, and `erase --before` exits with 75 and removes nothing. Then the input continues and ends.
Expected: `send -` saves all bytes. Actual: it fails with "removed 6 times". Control: five erasures.
"""
import contextlib
import os
import time

from harness import IS_CONTROL, KIB, Cluster, require_condition, run_isolated, wait_until


def run_scenario(directory):
    cluster = Cluster(directory)
    cluster.servers[2].command[0] = os.environ["PREVIOUS_HAUL"]
    cluster.start()
    sender = cluster.start_sender("-", "--name", "stream", servers=cluster.servers[:1])
    content = b""
    for _ in range(5 if IS_CONTROL else 6):
        content += os.urandom(KIB)
        sender.handle.stdin.write(content[-KIB:])
        sender.handle.stdin.flush()
        require_condition(lambda: sender.get_committed_offset() == len(content), 20, "the commit")
        time.sleep(3)
        cutoff = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
        erasure = cluster.run_admin_command("erase", "--before", cutoff, "--yes", timeout_s=40)
        if erasure.returncode != 75:
            raise RuntimeError(f"erase exited with {erasure.returncode}")
    content += os.urandom(KIB)
    with contextlib.suppress(BrokenPipeError):
        sender.handle.stdin.write(content[-KIB:])
        sender.handle.stdin.close()
    wait_until(lambda: sender.handle.poll() is not None, 40)
    stored = cluster.run_admin_command("get", "--partial", "stream").stdout
    return (sender.handle.returncode != 0 or stored != content,
            f"exit_code={sender.handle.returncode} stored_size={len(stored)} "
            f"{sender.log_path.read_text().splitlines()[-1][-200:]!r}")


run_isolated(run_scenario)
