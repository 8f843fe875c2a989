"""What `haul agent` counts behind a queueing discipline that drops packets."""

import json

import pytest

from harness import Route
from harness.agents import Agent
from harness.streams import PORT, SERVER_V4, Topology

pytestmark = pytest.mark.privileged


def test_packets_that_the_kernel_drops_use_no_quota(testbed):
    topology = Topology(testbed, link_count=1)
    topology.client.run_command("tc", *"qdisc add dev eth0 root tbf rate 8mbit".split(),
                                "burst", "32k", "latency", "50ms")
    server = testbed.start_server(host=SERVER_V4, port=PORT, namespace=topology.server)
    arguments = ["--network", "udp", "--server", server.address]
    agent = Agent(Route(testbed, server, arguments, topology.client), "link.eth0.metered = true\n")
    agent.add_file("clip", 4_000_000)
    agent.start()
    agent.wait_until_empty()
    counted_bytes = agent.get_link_bytes()["eth0"]
    queue, = json.loads(topology.client.run_command("tc", "-json", "-statistics", "qdisc", "show",
                                                    "dev", "eth0"))
    assert queue["drops"] > 0
    assert 0.98 * queue["bytes"] < counted_bytes < queue["bytes"] + 1_000_000
