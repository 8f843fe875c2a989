"""A revocation list that is installed on a running server outside the cluster map."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from harness import wait_until, write_random_file
from harness.etcd import Etcd
from harness.local_cluster import LocalCluster
from test_expected_failures import check_promise, poll_condition
from test_revocation import revoke_holder


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd-server is not installed")
@pytest.mark.parametrize("has_trigger", [False, True])
def test_list_on_a_ready_server_without_a_warning_applies_everywhere(testbed, has_trigger):
    """The trigger is `cluster remove` in place of `cluster drain`."""
    etcd = Etcd(testbed)
    cluster = LocalCluster(testbed, 4, "--etcd", etcd.url, "--threads", 1)
    member, *_, former_member = cluster.servers
    stolen_credentials = testbed.get_credentials("truck", "stolen")
    result = testbed.run_haul("cluster", "remove" if has_trigger else "drain",
                              former_member["name"], "--etcd", etcd.url)
    assert result.returncode == 0, result.stderr
    member_count = 3 if has_trigger else 4
    wait_until(lambda: all(len(cluster.read_status(server)["servers"]) == member_count
                           for server in cluster.servers), "every server to have the new map")

    command = former_member["command"]
    directory = Path(command[command.index("--credentials") + 1])
    (directory / "crl.pem").write_bytes(revoke_holder(testbed, "stolen"))
    os.kill(former_member["pid"], signal.SIGHUP)
    wait_until(lambda: cluster.read_metric(former_member, "config_reloads_total"), "the reload")
    poll_condition(lambda: cluster.read_metric(member, "revoked_certificates"), 10)

    path = testbed.make_path("clip.mp4")
    write_random_file(path, 1000, seed=0)
    result = testbed.run_haul("send", path, "--network", "udp", "--server", member["listen"],
                              "--credentials", stolen_credentials)
    status = cluster.read_status(former_member)
    is_reported = not status["ready"] or any(
        "revo" in warning or "crl.pem" in warning for warning in status["warnings"])
    check_promise(result.returncode != 0 or is_reported,
                  f"the revoked truck has saved a file, and the warnings are {status['warnings']}")
