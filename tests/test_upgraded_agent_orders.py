"""Orders that an agent of the previous release has rejected, after its upgrade."""

import pytest

from harness import open_route
from harness.admin_api import call_api
from harness.agents import Agent
from harness.releases import get_previous_binary
from test_expected_failures import check_promise, poll_condition
from test_fleet_control import configure_trucks, wait_for_document

KIND = "fleet_configuration"
# Release 0.2.1 does not know segment_duration.
CONFIGURATION = '[[rule]]\npattern = "*.mp4"\non_request = true\nsegment_duration = "1m"\n'


@pytest.mark.parametrize("has_trigger", [False, True])
def test_upgraded_agent_applies_a_configuration_with_a_new_key(testbed, has_trigger):
    """The trigger is that the order precedes the upgrade."""
    new_binary, old_binary = testbed.binary, get_previous_binary()
    route = open_route(testbed)
    server = route.server
    agent = Agent(route, credentials=testbed.get_credentials("truck"))
    agent.add_file("first.log", 10)
    testbed.binary = old_binary
    agent.start()
    testbed.binary = new_binary
    agent.wait_until_empty()
    if has_trigger:
        configure_trucks(server, CONFIGURATION)
        assert "segment_duration" in wait_for_document(server, KIND, "rejected")["error"]
    assert agent.process.stop() == 0
    if not has_trigger:
        configure_trucks(server, CONFIGURATION)

    agent.start()
    agent.process.wait_while_running(lambda: agent.run_control()["control_server"],
                                     "the control connection")

    def fetch_document():
        return call_api(server, "/v1/trucks")["trucks"][0]["documents"][KIND]

    is_applied = poll_condition(lambda: fetch_document()["state"] == "applied", 15)
    check_promise(is_applied, f"the upgraded agent reports {fetch_document()}")
