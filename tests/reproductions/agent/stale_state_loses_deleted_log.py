"""A6, A11: a followed log survives its deletion, also after the state was unwritable.

Steps: writes to the state fail. engine.log is rotated, its logger keeps it open, and a new log is
uploaded. The link fails, and the old log gains 900 kB. The agent restarts and opens the old log,
which the next rotation deletes. The link returns.
Expected: the old log is saved from the agent's descriptor, under either name.
Actual: the agent closes the descriptor without any message, and the 900 kB are lost.
Control: the state stays writable.
"""
import os
import time

import harness

CONFIG = 'rule = [{pattern = "*.log", follow = true}]'

harness.add_link()
harness.start_server()
harness.run_shell("mkdir state; mkfs.ext4 -q state.img 16M; mount -o loop state.img state")
agent = harness.start_agent(CONFIG)
log = open("spool/engine.log", "ab", buffering=0)
content = os.urandom(1_000_000)
log.write(content[:100_000])
harness.require_condition(lambda: harness.get_committed_bytes() == 100_000, "the first commit")
time.sleep(2)
if not harness.IS_CONTROL:
    harness.run_shell("chattr +i state state/journal.*")
os.rename("spool/engine.log", "spool/engine.log.1")
with open("spool/engine.log", "ab", buffering=0) as next_log:
    next_log.write(os.urandom(50_000))
    harness.require_condition(lambda: harness.get_committed_bytes() >= 150_000, "the second log")
    harness.run_shell("ip link set core down")
    harness.stop_process(agent)
    log.write(content[100_000:])
    log.close()
    harness.run_shell("chattr -i state state/journal.*")
    harness.start_agent(CONFIG)
    time.sleep(4)
    os.unlink("spool/engine.log.1")
    time.sleep(2)
    harness.run_shell("ip link set core up")
    is_saved = harness.wait_until(lambda: harness.is_saved(content), 30)
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(is_saved, f"{is_saved=}; the uploads are {uploads}")
