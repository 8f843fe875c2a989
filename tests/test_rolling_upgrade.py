"""A cluster of the previous release is upgraded one server at a time, under checked load."""

import shutil
import signal

import pytest

from harness.fault_cluster import FaultCluster
from harness.releases import get_released_binary
from test_cluster_faults import run_checked_load

pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd-server is not installed")


@pytest.mark.parametrize("has_old_clients", [True, False])
def test_uploads_continue_and_every_answer_is_right(testbed, has_old_clients):
    new_binary, old_binary = testbed.binary, get_released_binary("0.2.0")
    testbed.binary = old_binary
    cluster = FaultCluster(testbed, 4)
    testbed.binary = old_binary if has_old_clients else new_binary
    with run_checked_load(cluster) as load:
        testbed.binary = new_binary
        for member in cluster.members:
            with member.end_process(signal.SIGTERM):
                load.wait_for_uploads(3)
            cluster.wait_until_healthy()
            load.wait_for_every_truck()
