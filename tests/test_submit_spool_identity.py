"""`haul agent submit` from a caller whose view of the spool's path differs from the agent's."""

import os

import pytest

from harness import open_route
from harness.agents import Agent
from test_expected_failures import check_promise


@pytest.mark.privileged
@pytest.mark.parametrize("has_trigger", [False, True])
def test_submit_keeps_a_file_that_the_agent_cannot_see(testbed, has_trigger):
    """D1: a container has the agent's state directory, but its own directory at the spool path."""
    agent = Agent(open_route(testbed))
    agent.start()
    agent.wait_for_log("scanned the spool")
    source_path, private_directory = testbed.make_path("clip"), testbed.make_path("private")
    source_path.write_text("frames")
    private_directory.mkdir()
    script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
    result = testbed.run_haul(
        "agent", "submit", source_path, "--name", "clip.mp4", "--state-dir", agent.state_directory,
        wrapper=["unshare", "--mount", "sh", "-c", script, "sh",
                 private_directory if has_trigger else agent.spool, agent.spool])
    assert has_trigger or result.returncode == 0, result.stderr
    drain = testbed.run_haul("agent", "drain", "--state-dir", agent.state_directory)
    assert drain.returncode == 0, drain.stderr
    check_promise(
        agent.fetch_text("clip.mp4") == "frames" if result.returncode == 0
        else source_path.exists(),
        f"{result.returncode=}, and the caller's directory has {os.listdir(private_directory)}")
