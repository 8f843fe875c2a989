"""A6: a followed log survives its deletion and a clean stop.

Steps: the spool has 100 MiB. During an outage, a log of 35 MB is deleted while its writer appends.
The writer closes it, the agent gets SIGTERM and restarts, and the link returns.
Expected: the whole log is saved. Actual: engine.log completes without its last bytes.
Control: the spool has 200 MiB.
"""
import glob
import os
import time

import harness

CONFIG = 'rule = [{pattern = "*.log", follow = true}]'


def wait_for_backup(size):
    harness.wait_until(
        lambda: size in map(os.path.getsize, glob.glob("spool/.haul-removing-engine*")), 6, 0.01
    )
    time.sleep(0.05)


harness.add_link()
harness.start_server()
harness.mount_spool(200 if harness.IS_CONTROL else 100)
agent = harness.start_agent(CONFIG)
content = os.urandom(35_000_000)
with open("spool/engine.log", "ab", buffering=0) as log:
    log.write(content[:100_000])
    harness.require_condition(lambda: harness.get_committed_bytes() == 100_000, "the first commit")
    harness.run_shell("ip link set core down")
    log.write(content[100_000:-100_000])
    os.unlink("spool/engine.log")
    wait_for_backup(log.tell())
    log.write(content[-100_000:-50_000])
    wait_for_backup(log.tell())
    log.write(content[-50_000:])
harness.stop_process(agent)
harness.run_shell("ip link set core up")
harness.start_agent(CONFIG)
harness.require_condition(
    lambda: any(upload["complete"] for upload in harness.list_uploads()), "a completion"
)
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(harness.is_saved(content), f"log_size={len(content)}; {uploads=}")
