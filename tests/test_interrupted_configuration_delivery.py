"""An outage between two configurations that a server sends together."""

import contextlib
import math
import select
import socket
import threading

import pytest

from harness.agents import Agent
from harness.uploads import Route
from test_expected_failures import poll_condition
from test_fleet_control import ON_REQUEST, configure_trucks
from test_groups import label_trucks

SELECTION = ["--selector", "depot=leeds"]
# The first TLS record then has the fleet's configuration and no whole part of the group's.
FLEET_PADDING, GROUP_PADDING = (f"#{'-' * size}\n" for size in (15_000, 12_000))
# It covers the handshake and that record, but not the next one.
BYTE_COUNT_BEFORE_OUTAGE = 25_000


class LimitedProxy:
    """Forwards UDP, and drops the server's datagrams once `remaining_bytes` have passed."""

    def __init__(self, testbed, server_address):
        host, port = server_address.split(":")
        self.server_address = host, int(port)
        self.listener = testbed.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.listener.bind(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.remaining_bytes = math.inf
        self.is_stopping = False
        self.thread = threading.Thread(target=self.forward_datagrams)
        self.thread.start()
        testbed.callback(self.stop)

    def stop(self):
        self.is_stopping = True
        self.thread.join()

    def forward_datagrams(self):
        upstream_sockets, client_addresses = {}, {}
        with contextlib.ExitStack() as stack:
            while not self.is_stopping:
                for source in select.select([self.listener, *client_addresses], [], [], 0.1)[0]:
                    datagram, address = source.recvfrom(65536)
                    if source is self.listener:
                        if address not in upstream_sockets:
                            upstream = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                            upstream_sockets[address] = upstream
                            client_addresses[upstream] = address
                        upstream_sockets[address].sendto(datagram, self.server_address)
                    elif self.remaining_bytes > 0:
                        self.remaining_bytes -= len(datagram)
                        self.listener.sendto(datagram, client_addresses[source])


@pytest.mark.parametrize("has_trigger", [False, True])
def test_truck_runs_no_fleet_configuration_without_the_earlier_one_of_its_group(testbed,
                                                                                has_trigger):
    """The trigger is the outage. Each combination that the operator has ordered keeps the clip."""
    server = testbed.start_server()
    proxy = LimitedProxy(testbed, server.address)
    label_trucks(server, ["truck-1"], "depot=leeds")
    configure_trucks(server, ON_REQUEST)
    configure_trucks(server, 'spool.settle_time = "3s"\n', *SELECTION)
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", proxy.address]),
                  ON_REQUEST)
    path = agent.add_file("clip.mp4", 1000)
    agent.start()
    agent.wait_for_log("applied the group_configuration")
    assert agent.process.stop() == 0

    configure_trucks(server, ON_REQUEST + GROUP_PADDING, *SELECTION)
    configure_trucks(server, f'{ON_REQUEST}expendable = true\nmax_age = "1s"\n{FLEET_PADDING}')
    if has_trigger:
        proxy.remaining_bytes = BYTE_COUNT_BEFORE_OUTAGE
    agent.start()
    poll_condition(lambda: not path.exists(), 8)
    proxy.remaining_bytes = math.inf
    agent.wait_for_log("applied the group_configuration")
    assert path.exists(), f"clip.mp4 has left the spool: {agent.process.read_stderr()}"
