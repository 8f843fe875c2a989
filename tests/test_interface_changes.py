"""One upload continues while its interfaces and addresses appear, change and vanish."""

import time

import pytest

from harness import write_random_file
from harness.prefix_monitor import get_gap_limit_s
from harness.uploads import open_monitored_route

pytestmark = pytest.mark.privileged

PATH_NAMES = ("modem1", "modem2", "wifi")
WORKLOAD = {"paths": [
    {"name": name, "rate_mbit": 16, "rtt_ms": 20, "middleboxes": [{"type": "nat"}]}
    for name in PATH_NAMES]}


def wait_for_traffic(emulator, client, path_name):
    """Returns when the path has delivered another 500 kB."""
    def get_delivered_bytes():
        reports = emulator.process.read_events("statistics")
        if not reports:
            return 0
        return reports[-1]["paths"][PATH_NAMES.index(path_name)]["uplink"]["delivered_bytes"]
    initial_bytes = get_delivered_bytes()
    client.wait_while_running(lambda: get_delivered_bytes() > initial_bytes + 500_000,
                              f"traffic on {path_name}")


@pytest.mark.exclusive
@pytest.mark.parametrize("names_interfaces", [True, False], ids=["named", "discovered"])
def test_upload_follows_its_interfaces(testbed, names_interfaces):
    path = testbed.directory / "video.bin"
    sha256 = write_random_file(path, 25_000_000)
    route = open_monitored_route(testbed, "packet", WORKLOAD,
                                 emulator_arguments=["--report-interval", 0.05])
    if not names_interfaces:
        route.client_arguments = ["--server", route.server.address]
    run_ip = route.client_namespace.run_ip
    run_ip("link set modem2 down")
    run_ip("link set wifi down")
    client = route.start_send(path)
    wait_for_traffic(route.emulator, client, "modem1")

    # Break before make: the only interface is deleted, and then another appears.
    run_ip("link delete modem1")
    run_ip("link set modem2 up")
    run_ip("route add default dev modem2 metric 2")
    wait_for_traffic(route.emulator, client, "modem2")

    run_ip("address flush dev modem2")
    run_ip("address add 10.9.9.9/32 dev modem2")
    run_ip("route replace default dev modem2 metric 2")
    wait_for_traffic(route.emulator, client, "modem2")

    run_ip("link set wifi up")
    run_ip("route add default dev wifi metric 3")
    wait_for_traffic(route.emulator, client, "wifi")
    run_ip("link set modem2 down")

    assert client.wait() == 0
    assert route.server.fetch_sha256(path.name) == sha256
    assert len(client.read_events("opened")) == 1
    longest_gap_s = route.prefix_monitor.get_longest_gap_s(path.stat().st_size, time.monotonic())
    assert longest_gap_s < get_gap_limit_s(route.emulator.stop())
