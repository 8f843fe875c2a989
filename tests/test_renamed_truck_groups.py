"""The first connection of an agent whose credentials have another name than its state."""

import shutil

import pytest

from harness.ingest_tier import IngestTier
from test_fleet_control import ON_REQUEST, configure_trucks, make_agent
from test_groups import label_trucks

FLEET_CONFIGURATION = '[[rule]]\npattern = "*.mp4"\n'


@pytest.mark.parametrize("has_trigger", [False, True])
def test_renamed_agent_uploads_no_file_that_its_group_keeps(testbed, has_trigger):
    """The trigger is that the agent keeps its state directory."""
    tier = IngestTier(testbed, "", 1)
    server = tier.servers[0]
    label_trucks(server, ["old-name", "new-name"], "depot=leeds")
    configure_trucks(server, ON_REQUEST, "--selector", "depot=leeds")
    configure_trucks(server, FLEET_CONFIGURATION)
    agent = make_agent(tier, credentials=testbed.get_credentials("truck", "old-name"))
    agent.start()
    agent.wait_for_log("applied the group_configuration")
    assert agent.process.stop() == 0

    path = agent.add_file("clip.mp4", 1000)
    agent.credentials = testbed.get_credentials("truck", "new-name")
    if not has_trigger:
        shutil.rmtree(agent.state_directory)
    agent.start()
    agent.wait_for_log("applied the group_configuration")
    assert path.exists(), f"clip.mp4 has left the spool: {agent.process.read_stderr()}"
