"""A1, A5, A6: each followed log is saved under its own name.

Steps: can.log and can-2.log are followed, and their logger opens them for each write. It starts a
new trip: it truncates both, writes the header "time,value", and then appends records.
Expected: `get can-2.log` returns the new records of can-2.log.
Actual: they are saved as a version of can.log, and the file is deleted.
Control: the second log is named canb.log.
"""
import time
from pathlib import Path

import harness

NAMES = ["can.log", "canb.log" if harness.IS_CONTROL else "can-2.log"]
HEADER = b"time,value\n"


def write_trip(trip_index):
    contents = {name: HEADER + f"{trip_index},{name}\n".encode() * 50 for name in NAMES}
    for name in NAMES:
        Path("spool", name).write_bytes(HEADER)
    time.sleep(1.5)
    for name in NAMES:
        harness.append_bytes(f"spool/{name}", contents[name][len(HEADER):])
    return contents


harness.add_link()
harness.start_server()
harness.start_agent('rule = [{pattern = "*.log", follow = true, settle_time = "10s"}]')
write_trip(1)
time.sleep(5)
contents = write_trip(2)
harness.require_condition(lambda: all(map(harness.is_saved, contents.values())), "both logs")
sources = {content: name for name, content in contents.items()}
results = {name: sources.get(harness.download_file(name)) for name in NAMES}
harness.exit_with_result(all(name == source for name, source in results.items()),
                         f"`get` returns the second trip of these logs: {results}")
