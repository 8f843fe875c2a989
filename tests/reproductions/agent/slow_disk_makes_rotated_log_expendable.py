"""A4, A6, P8: min_free_space deletes only expendable files.

Steps: `*.log` is followed and not expendable; all other files are. The offline truck's log is
rotated while the agent is stopped. The agent starts below min_free_space, and the disk's writes
take 3 s at that moment.
Expected: engine.log.1 keeps the rule of its log, and is saved once the link returns.
Actual: it is deleted unsaved.
Control: the disk is fast.
"""
import os
import time

import harness

CONFIG = """spool.min_free_space = "32MiB"
rule = [{pattern = "*.log", follow = true}, {pattern = "*", expendable = true}]"""

harness.add_link()
harness.start_server()
harness.run_shell("""ip link set core down; mkdir backing spool
    mkfs.ext4 -q backing.img 128M; mount -o loop backing.img backing
    mkfs.ext4 -q backing/spool.img 32M; mount -o loop,noatime backing/spool.img spool""")
agent = harness.start_agent(CONFIG)
content = harness.append_bytes("spool/engine.log", os.urandom(harness.MIB))
time.sleep(4)
harness.stop_process(agent)
os.rename("spool/engine.log", "spool/engine.log.1")
if not harness.IS_CONTROL:
    harness.run_shell("fsfreeze --freeze backing")
thaw = harness.start_process("bash -c 'sleep 3; fsfreeze --unfreeze backing'", "thaw")
try:
    harness.start_agent(CONFIG)
finally:
    thaw.wait()
time.sleep(3)
harness.run_shell("ip link set core up")
is_saved = harness.wait_until(lambda: harness.is_saved(content), 15)
harness.exit_with_result(is_saved, f"{is_saved=}; the spool has {os.listdir('spool')}")
