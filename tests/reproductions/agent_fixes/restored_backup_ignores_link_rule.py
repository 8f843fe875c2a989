"""A8: no upload violates `rule.links`.

Steps: an `unmetered_only` log of 5 MB is deleted during an outage, and its writer goes on.
The link returns, and the upload catches up. The agent gets SIGKILL while the server has more bytes
than the backup, and restarts with only a metered link.
With --incomplete, the log has 200 MB, and SIGKILL interrupts the first copy instead.
Expected: nothing is uploaded. Actual: the whole backup is, under another name.
Control: the agent gets SIGTERM.
"""
import glob
import os
import signal
import sys
import time

import harness

CONFIG = 'rule = [{pattern = "*.log", follow = true, links = "unmetered_only"}]\n'
IS_INCOMPLETE = "--incomplete" in sys.argv


def get_backup_size():
    try:
        return sum(map(os.path.getsize, glob.glob("spool/.haul-removing-*")))
    except FileNotFoundError:
        return 0


def append_until_backup_lags(log):
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        log.write(os.urandom(1000))
        if harness.get_committed_bytes() > max(get_backup_size(), 5_000_000):
            return
    raise TimeoutError("the committed offset did not exceed the backup's size within 30 s")


harness.add_link()
harness.start_server()
agent = harness.start_agent(CONFIG)
with open("spool/engine.log", "ab", buffering=0) as log:
    log.write(os.urandom(100_000))
    harness.require_condition(lambda: harness.get_committed_bytes() == 100_000, "the first commit")
    harness.run_shell("ip link set core down")
    log.write(os.urandom(200_000_000 if IS_INCOMPLETE else 5_000_000))
    os.unlink("spool/engine.log")
    harness.wait_until(lambda: get_backup_size() >= 5_100_000, 8, 0.002)
    if not IS_INCOMPLETE:
        harness.run_shell("ip link set core up")
        append_until_backup_lags(log)
    harness.stop_process(agent, signal.SIGTERM if harness.IS_CONTROL else signal.SIGKILL)
harness.run_shell("ip link set core up")
time.sleep(2)
initial_bytes = harness.get_committed_bytes()
harness.start_agent(CONFIG + "link.wwan0.metered = true")
time.sleep(14)
metered_bytes = harness.get_committed_bytes() - initial_bytes
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(metered_bytes == 0, f"{metered_bytes=}; {uploads=}")
