"""A1: a `*.part` file stays for an hour, so that its producer can rename it.

Steps: `cp -p` copies a clip of two hours ago to clip.mp4.part; 4 s later `mv` gives it its name.
Expected: `get clip.mp4` returns the clip.
Actual: the agent has uploaded and deleted clip.mp4.part, `mv` fails, and `get clip.mp4` exits 3.
Control: `cp` without -p.
"""
import os
import time

import harness

harness.add_link()
harness.start_server()
harness.start_agent()
content = harness.append_bytes("card/clip.mp4", os.urandom(harness.MIB))
os.utime("card/clip.mp4", (time.time() - 7200,) * 2)
time.sleep(2)
harness.run_shell(f"cp {'' if harness.IS_CONTROL else '-p'} card/clip.mp4 spool/clip.mp4.part")
start_time = time.monotonic()
if harness.wait_until(lambda: not os.path.exists("spool/clip.mp4.part"), 4, 0.01):
    print(f"clip.mp4.part was deleted after {time.monotonic() - start_time:.2f} s")
result = harness.run_shell("mv spool/clip.mp4.part spool/clip.mp4", check=False)
harness.require_condition(lambda: harness.is_saved(content), "the upload")
names = [upload["name"] for upload in harness.list_uploads()]
harness.exit_with_result(harness.download_file("clip.mp4") == content,
                         f"mv exits {result.returncode}; the saved names are {names}")
