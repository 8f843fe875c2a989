"""A14: `--once` uploads the spool, also "if only the control connection fails".

Steps: the link's RTT is 2.7 s. Run `agent --once` twice, starting with a new state and one file.
Expected: the file is saved. Actual: each run exits 75 after 61 s, and uploads nothing.
Control: the RTT is 2 s.
"""
import os
from pathlib import Path

import harness

harness.add_emulated_link(rtt_ms=2000 if harness.IS_CONTROL else 2700, rate_mbit=20)
harness.start_server()
content = harness.append_bytes("spool/clip.mp4", os.urandom(1000))
Path("agent.toml").write_text(
    'servers=["198.18.0.1:7400"]\nspool_dir="spool"\nstate_dir="state"\ncredentials="truck"\n'
)
command = f"nsenter --net=/run/netns/truck {harness.HAUL} agent --once --config agent.toml"
exit_codes = [harness.start_process(command, "agent").wait(200) for _ in range(2)]
is_saved = harness.is_saved(content)
harness.exit_with_result(is_saved, f"{is_saved=}; {exit_codes=}")
