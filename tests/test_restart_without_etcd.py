"""A running agent keeps saving with one replica down and a second restarted, also without etcd."""

import pytest

from harness import wait_until
from harness.etcd import Etcd
from harness.local_cluster import LocalCluster
from test_expected_failures import check_promise, expect_failure, poll_condition


@pytest.mark.threaded
@expect_failure()
def test_agent_saves_after_a_restart_beside_a_dead_server_without_etcd(testbed, has_trigger):
    etcd = Etcd(testbed)
    cluster = LocalCluster(testbed, 3, "--etcd", etcd.url)
    survivor, restarted, dead = cluster.servers
    spool = testbed.make_path("spool")
    spool.mkdir()
    agent = testbed.start_haul(
        "agent", "--network", "udp", "--server", survivor["listen"],
        "--credentials", testbed.get_credentials("truck"),
        "--spool-dir", spool, "--state-dir", testbed.make_path("state"))
    (spool / "first.mp4").write_bytes(b"first")
    wait_until(lambda: not (spool / "first.mp4").exists(), "the first file's save")

    cluster.kill_server(dead)
    if has_trigger:
        etcd.process.kill()
    (spool / "second.mp4").write_bytes(b"second")
    wait_until(lambda: not (spool / "second.mp4").exists(), "a save beside the dead server")

    cluster.kill_server(restarted)
    process = testbed.start_process(restarted["name"], restarted["command"])
    process.wait_while_running(lambda: cluster.read_status(restarted), "the restarted server")
    (spool / "third.mp4").write_bytes(b"third")
    is_saved = poll_condition(lambda: not (spool / "third.mp4").exists(), 15)
    assert agent.is_running(), agent.describe()
    check_promise(is_saved, agent.describe())
