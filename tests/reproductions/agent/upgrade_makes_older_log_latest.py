"""A5, A6, U6, O12: the copy of a followed log is the latest version.

Steps: those of copytruncate_makes_older_log_latest.py, but release 0.2.0 ($RELEASED_HAUL) first
follows the logs, and generation 1 is the shorter one. It is a race, so 16 logs take part.
Expected: `get NAME.log` returns generation 2.
Actual: it does not, for about 4 logs.
Control: $HAUL also runs first.
"""
import os
import sys
import time

if "--in-namespaces" not in sys.argv:  # The harness clears the environment.
    sys.argv.insert(1, os.path.abspath(os.environ.get("RELEASED_HAUL", "missing_RELEASED_HAUL")))

import harness  # noqa: E402

CONFIG = 'rule = [{pattern = "*.log", follow = true}]'
NAMES = [f"sensor_{letter}.log" for letter in "abcdefghijklmnop"]


def write_generation(name, generation):
    header = ",".join(f"{name}_{index:04}" for index in range(100)) + "\n"
    text = header + f"record of generation {generation}\n" * 500 * generation
    return harness.append_bytes(f"spool/{name}{'.1' if generation == 1 else ''}", text.encode())


harness.add_link()
harness.start_server()
harness.run_shell("ip link set core down")
generations = {write_generation(name, index): index for name in NAMES for index in (1, 2)}
new_program = harness.HAUL
for harness.HAUL in (new_program if harness.IS_CONTROL else sys.argv[1], new_program):
    agent = harness.start_agent(CONFIG)
    time.sleep(5)
    harness.stop_process(agent)
harness.start_agent(CONFIG)
time.sleep(5)
harness.run_logrotate([f"spool/{name}" for name in NAMES], "copytruncate",
                      "prerotate", "sleep 0.4", "endscript")
time.sleep(6)
harness.run_shell("ip link set core up")
harness.require_condition(lambda: all(map(harness.is_saved, generations)), "both generations")
stale_names = [name for name in NAMES if generations.get(harness.download_file(name)) != 2]
harness.exit_with_result(not stale_names, f"`get` lacks generation 2 for {stale_names}")
