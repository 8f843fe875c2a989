"""An `Open` that waits in a paused server has no effect after the truck has finished elsewhere."""

import hashlib
import os
import time

import pytest

from harness import wait_until
from harness.local_cluster import LocalCluster

# The resumed server processes its queued packets within milliseconds of being ready.
REPLAY_TIME_S = 2


class ConnectedAgent:
    """An agent with an idle connection to `server` of a cluster of three."""

    def __init__(self, testbed):
        self.testbed = testbed
        self.cluster = LocalCluster(testbed, 3)
        self.spool = testbed.make_path("spool")
        self.spool.mkdir()
        testbed.start_haul(
            "agent", "--network", "udp", "--spool-dir", self.spool,
            "--state-dir", testbed.make_path("state"),
            "--server", ",".join(server["listen"] for server in self.cluster.servers),
            "--credentials", testbed.get_credentials("truck"))
        # After the first file, the agent may move to its preferred server.
        self.save_file("first", "1")
        time.sleep(1)
        self.save_file("second", "2" * 100_000)
        self.other_server, _, self.server = sorted(
            self.cluster.servers,
            key=lambda server: self.cluster.read_metric(server, "received_bytes_total"))

    def save_file(self, name, content):
        path = self.testbed.make_path("staged")
        path.write_text(content)
        os.utime(path, (time.time() - 60,) * 2)
        path.rename(self.spool / name)
        wait_until(lambda: not (self.spool / name).exists(), f"the deletion of {name}")

    def run_admin(self, command, *arguments):
        return self.cluster.run_admin(self.other_server, command, "--truck", "truck-1", *arguments)

    def wait_for_replay(self):
        wait_until(lambda: self.cluster.read_status(self.server).get("ready"), "readiness")
        time.sleep(REPLAY_TIME_S)


@pytest.fixture
def agent(testbed):
    return ConnectedAgent(testbed)


def test_a_stale_open_does_not_make_an_older_version_the_latest(agent):
    with agent.cluster.pause_server(agent.server):
        agent.save_file("trip.log", "older")
        agent.save_file("trip.log", "newer")
        assert agent.run_admin("get", "trip.log").stdout == "newer"
    agent.wait_for_replay()
    assert agent.run_admin("get", "trip.log").stdout == "newer"

    agent.save_file("trip.log", "older")
    assert agent.run_admin("get", "trip.log").stdout == "older"


def test_a_stale_open_does_not_restore_a_removed_upload(agent):
    sha256 = hashlib.sha256(b"content").hexdigest()
    with agent.cluster.pause_server(agent.server):
        agent.save_file("trip.log", "content")
        assert agent.run_admin("remove", "--sha256", sha256, "trip.log").returncode == 0
    agent.wait_for_replay()
    assert agent.run_admin("get", "--partial", "trip.log").returncode == 3

    agent.save_file("trip.log", "content")
    assert agent.run_admin("get", "trip.log").stdout == "content"
