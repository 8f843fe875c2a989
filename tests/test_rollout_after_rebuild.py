"""A truck without a group that has applied a rollout to the fleet, which its server then loses."""

import time

import pytest

from harness.monitoring import MonitoredServer
from test_expected_failures import poll_condition
from test_fleet_control import ON_REQUEST, configure_trucks, wait_for_document
from test_fleet_restore import restart_without_orders, start_agent
from test_groups import QUOTA


@pytest.mark.parametrize("has_trigger", [False, True])
def test_new_rollout_replaces_one_that_the_server_has_lost(testbed, has_trigger):
    """The trigger is the loss of the orders. The steps after it are those of docs/fleet.md."""
    server = MonitoredServer(testbed)
    agent = start_agent(testbed, server)
    configure_trucks(server, f'{ON_REQUEST}expendable = true\nmax_age = "1s"\n', "--percent", 100)
    agent.wait_for_log("applied the group_configuration")
    time.sleep(1)  # The versions of group configurations count seconds.
    if has_trigger:
        restart_without_orders([server])

    configure_trucks(server, ON_REQUEST)
    agent.wait_for_log("applied the fleet_configuration")
    configure_trucks(server, ON_REQUEST + QUOTA.format(500), "--percent", 100)
    poll_condition(lambda: agent.run_control()["links"][0]["monthly_quota"], 10)
    path = agent.add_file("clip.mp4", 1000)
    poll_condition(lambda: not path.exists(), 5)
    assert path.exists(), "the lost rollout's rule has deleted the unsaved clip.mp4"
    wait_for_document(server, "group_configuration", "applied")
