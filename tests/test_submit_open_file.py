"""`haul agent submit` of a file that another user's program still writes."""

import os
import tempfile
from pathlib import Path

import pytest

from harness import open_route
from harness.agents import Agent
from test_expected_failures import check_promise

OTHER_USER_ID = 4001


@pytest.mark.privileged
@pytest.mark.parametrize("has_trigger", [False, True])
def test_submit_keeps_an_open_file_on_which_it_gets_no_lease(testbed, has_trigger):
    """D1: the source is on another file system, so its later bytes do not reach the spool."""
    agent = Agent(open_route(testbed))
    agent.start()
    agent.wait_for_log("scanned the spool")
    source_path = Path(testbed.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")), "clip")
    with source_path.open("wb", buffering=0) as recording:
        recording.write(b"first ")
        if has_trigger:
            os.chown(source_path, OTHER_USER_ID, -1)
        result = testbed.run_haul(
            "agent", "submit", source_path, "--state-dir", agent.state_directory, "--wait",
            wrapper=["setpriv", "--bounding-set=-lease", "--inh-caps=-lease"])
        recording.write(b"second")
    content = source_path.read_text() if source_path.exists() else agent.fetch_text("clip")
    check_promise(content == "first second", f"{result.returncode=}, and only {content=} remains")
