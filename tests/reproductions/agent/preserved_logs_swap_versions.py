"""A5, U6: a name's versions are ordered by appearance, and `get` returns the last.

Steps: while the link is down, eight followed logs are each written and deleted four times. Every
generation starts with the same 2 kB header. The agent gets SIGTERM and restarts; the link returns.
Expected: get returns generation 3 of each name. Actual: it returns an earlier one for some.
Control: the generations have no common header.
"""
import os
import time

import harness

CONFIG = 'rule = [{pattern = "*.log", follow = true}]'
HEADER = b"" if harness.IS_CONTROL else b"time,speed,rpm,fuel," * 100

harness.run_shell("mount -t tmpfs tmpfs /dev/shm")
harness.add_link()
harness.start_server()
agent = harness.start_agent(CONFIG)
first_content = harness.append_bytes("spool/first.bin", b"first")
harness.require_condition(lambda: harness.is_saved(first_content), "the upload of first.bin")
harness.run_shell("ip link set core down")
generations = {f"{letter}.log": [] for letter in "abcdefgh"}
for _ in range(4):
    for name, contents in generations.items():
        contents.append(harness.append_bytes(f"spool/{name}", HEADER + os.urandom(10_000)))
    time.sleep(2)
    for name in generations:
        os.unlink(f"spool/{name}")
time.sleep(3)
harness.stop_process(agent)
harness.run_shell("ip link set core up")
harness.start_agent(CONFIG)
harness.require_condition(lambda: not os.listdir("spool"), "an empty spool", timeout_s=90)
latest_generations = {
    name: contents.index(content) if (content := harness.download_file(name)) in contents else None
    for name, contents in generations.items()
}
harness.exit_with_result(set(latest_generations.values()) == {3}, f"{latest_generations=}")
