"""A truck that `revoked_trucks` of one server suspends, after that server has left the cluster."""

import shutil
import signal

import pytest

from harness import wait_until, write_random_file
from harness.etcd import Etcd
from harness.local_cluster import LocalCluster
from test_expected_failures import check_promise, poll_condition

TRUCK = "stolen"


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd-server is not installed")
@pytest.mark.parametrize("has_trigger", [False, True])
def test_removal_of_a_server_ends_no_suspension_silently(testbed, has_trigger):
    """The trigger is `cluster remove` in place of `cluster drain`."""
    etcd = Etcd(testbed)
    cluster = LocalCluster(testbed, 4, "--etcd", etcd.url, "--threads", 1)
    member, *_, listing_server = cluster.servers
    credentials = testbed.get_credentials("truck", TRUCK)
    config_path = testbed.make_path("server.toml")
    config_path.write_text(f'[access]\nrevoked_trucks = ["{TRUCK}"]\n')
    cluster.end_server(listing_server, signal.SIGTERM)
    command = listing_server["command"]
    command[command.index("--config") + 1] = config_path
    cluster.restart_server(listing_server)
    wait_until(lambda: cluster.read_metric(member, "suspended_trucks"), "the suspension")

    change = testbed.run_haul("cluster", "remove" if has_trigger else "drain",
                              listing_server["name"], "--etcd", etcd.url)
    poll_condition(lambda: not cluster.read_metric(member, "suspended_trucks"), 8)

    path = testbed.make_path("clip.mp4")
    write_random_file(path, 1000, seed=0)
    result = testbed.run_haul("send", path, "--network", "udp", "--server", member["listen"],
                              "--credentials", credentials)
    messages = [change.stdout, change.stderr, *cluster.read_status(member)["warnings"]]
    is_reported = any("revoked_trucks" in message for message in messages)
    assert change.returncode == 0 or is_reported, change.stderr
    check_promise(result.returncode != 0 or is_reported,
                  f"the suspended truck has saved a file, and the messages are {messages}")
