"""`haul log` beside an agent that can take no lease on its file."""

import os
import subprocess

import pytest

from harness import open_route
from harness.agents import Agent
from test_expected_failures import check_promise, expect_failure, poll_condition, write_input

OTHER_USER_ID = 4001


@pytest.mark.privileged
@expect_failure()
def test_idle_piped_log_is_saved_once(testbed, has_trigger):
    """G10, A6: a container has no CAP_LEASE by default, and the writer is another user."""
    agent = Agent(open_route(testbed))
    writer = testbed.start_haul("log", "engine.log", "--spool-dir", agent.spool,
                                stdin=subprocess.PIPE)
    write_input(writer, b"first\n")
    path = agent.spool / "engine.log"
    writer.wait_while_running(path.exists, "the log")
    if has_trigger:
        os.chown(path, OTHER_USER_ID, -1)
    agent.start(wrapper=["setpriv", "--bounding-set=-lease", "--inh-caps=-lease"])
    agent.process.wait_while_running(agent.list_versions, "the first line")
    poll_condition(agent.list_complete_hashes, 15 if has_trigger else 4)
    writer.popen.communicate(b"second\n", timeout=60)
    agent.process.wait_while_running(
        lambda: "second" in agent.fetch_joined_versions(path.name), "the second line")
    content = agent.fetch_joined_versions(path.name)
    check_promise(content == "first\nsecond\n", f"the joined versions are {content!r}")
