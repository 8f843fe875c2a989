"""On the udp network, the source prefixes apply to the address of the datagram."""

import select
import socket
import threading

import pytest

from harness import wait_until, write_random_file
from harness.monitoring import MonitoredServer

CLIENT_HOST = "127.0.8.1"
NAT_HOST = "127.0.9.1"


def start_nat(testbed, server_address):
    """Relays one client's datagrams from NAT_HOST. Returns the address for the client."""
    inside, outside = (testbed.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in "io")
    inside.bind(("127.0.0.1", 0))
    outside.bind((NAT_HOST, 0))
    host, port = server_address.split(":")
    stop_event = threading.Event()

    def relay_datagrams():
        client_address = None
        while not stop_event.is_set():
            for source in select.select([inside, outside], [], [], 0.1)[0]:
                data, address = source.recvfrom(65536)
                if source is inside:
                    client_address = address
                    outside.sendto(data, (host, int(port)))
                else:
                    inside.sendto(data, client_address)

    thread = threading.Thread(target=relay_datagrams)
    thread.start()
    testbed.callback(thread.join)
    testbed.callback(stop_event.set)
    return f"127.0.0.1:{inside.getsockname()[1]}"


@pytest.mark.parametrize(("policy", "is_allowed"), [
    (f'denied_prefixes = ["{NAT_HOST}/32"]', False),
    (f'allowed_prefixes = ["{CLIENT_HOST}/32"]', False),
    (f'allowed_prefixes = ["{NAT_HOST}/32"]', True)])
def test_the_policy_sees_the_address_of_the_nat(testbed, policy, is_allowed):
    server = MonitoredServer(testbed, f"[access]\n{policy}")
    path = testbed.make_path("file.bin")
    write_random_file(path, 1000)
    client = testbed.start_haul(
        "send", path, "--network", "udp", "--server", start_nat(testbed, server.address),
        "--interface", f"modem={CLIENT_HOST}", "--credentials", testbed.get_credentials("truck"))

    def count_connections(outcome):
        return server.fetch_metrics()[f'transport_events_total{{event="connections_{outcome}"}}']

    wait_until(lambda: count_connections("accepted") + count_connections("refused"), "a connection")
    assert (count_connections("accepted") > 0) == is_allowed
    assert not is_allowed or client.wait() == 0
