"""A5, A6, U6: the copy of a followed log continues its upload, and is the latest version.

Steps: each generation of a log starts with that log's header of 1.2 KiB. Generation 1 waits
offline as NAME.log.1, and generation 2 is followed. logrotate runs with copytruncate and a
prerotate script of 0.4 s, and the link returns. It is a race, so eight unrelated logs take part.
Expected: `get NAME.log` returns generation 2.
Actual: it returns generation 1, and generation 2 is saved as NAME.log.1.
Control: the headers of the generations differ.
"""
import time

import harness

NAMES = [f"{stem}.log" for stem in "engine brake door fuel tyre cabin axle light".split()]


def write_generation(name, generation):
    record = f"record of generation {generation}\n"
    header = ",".join(f"{name}_{index:04}" for index in range(100)) + "\n"
    text = (record if harness.IS_CONTROL else "") + header + record * 500
    return harness.append_bytes(f"spool/{name}{'.1' if generation == 1 else ''}", text.encode())


harness.add_link()
harness.start_server()
harness.run_shell("ip link set core down")
generations = {write_generation(name, index): index for name in NAMES for index in (1, 2)}
harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
time.sleep(6)
harness.run_logrotate([f"spool/{name}" for name in NAMES], "copytruncate",
                      "prerotate", "sleep 0.4", "endscript")
time.sleep(6)
harness.run_shell("ip link set core up")
harness.require_condition(lambda: all(map(harness.is_saved, generations)), "both generations")
stale_names = [name for name in NAMES if generations.get(harness.download_file(name)) != 2]
harness.exit_with_result(not stale_names, f"`get` lacks generation 2 for {stale_names}")
