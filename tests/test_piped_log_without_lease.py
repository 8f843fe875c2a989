"""`haul log` beside an agent that can take no lease on its file."""

import os
import subprocess

import pytest

from harness import open_route
from harness.agents import Agent
from test_expected_failures import check_promise, poll_condition, write_input

OTHER_USER_ID = 4001


@pytest.mark.privileged
@pytest.mark.parametrize("detects_writers", ["true", "false"])
def test_idle_piped_log_is_saved_once(testbed, detects_writers):
    """G10, A6: a container has no CAP_LEASE by default, and the writer is another user."""
    agent = Agent(open_route(testbed), f"spool.detect_writers = {detects_writers}\n")
    writer = testbed.start_haul("log", "engine.log", "--spool-dir", agent.spool,
                                stdin=subprocess.PIPE)
    write_input(writer, b"first\n")
    path = agent.spool / "engine.log"
    writer.wait_while_running(path.exists, "the log")
    os.chown(path, OTHER_USER_ID, -1)
    agent.start(wrapper=["setpriv", "--bounding-set=-lease", "--inh-caps=-lease"])
    agent.process.wait_while_running(agent.list_versions, "the first line")
    check_promise(not poll_condition(agent.list_complete_hashes, 6), "the open log is sealed")
    writer.popen.communicate(b"second\n", timeout=60)
    agent.process.wait_while_running(
        lambda: "second" in agent.fetch_joined_versions(path.name), "the second line")
    agent.process.wait_while_running(agent.list_complete_hashes, "the end of the log")
    content = agent.fetch_joined_versions(path.name)
    check_promise(content == "first\nsecond\n", f"the joined versions are {content!r}")
