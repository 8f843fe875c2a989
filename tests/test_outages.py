"""Combined faults that need no operator. scripts/run_outage_audit.py measures their gaps."""

import pytest

from audit.outage_checks import check_reads, check_spools
from audit.outages import OutageScenario
from audit.record import Recorder, select_entries
from harness import wait_until
from harness.local_cluster import LocalCluster


@pytest.mark.threaded
def test_agents_save_files_without_a_zone_and_one_more_server(testbed):
    recorder = Recorder()

    def stop_servers(scenario):
        stopped = [*scenario.servers[::3], scenario.servers[1]]
        for server in stopped:
            scenario.cluster.reboot_host(server)
        stop_time_s = recorder.get_time()
        wait_until(lambda: len(scenario.credentials) - 1 == len({
            file["truck"] for file in select_entries(recorder.entries, "file")
            if file["start"] > stop_time_s and file["end"] and file["truck"] != "sender"}),
            "a file from each agent")
        assert scenario.cluster.read_metric(scenario.servers[2], "cluster_handoff_running")
        scenario.start_servers(stopped)

    OutageScenario(testbed, recorder, 1, agent_count=12, load_truck_count=0).record_run(
        stop_servers)
    assert not [*check_spools(recorder.entries), *check_reads(recorder.entries)]


def test_restarts_need_no_answer_from_a_dead_server(testbed):
    cluster = LocalCluster(testbed, 4)
    dead, *others = cluster.servers
    cluster.save_files(dead, 8)
    cluster.wait_for_stored_bytes(cluster.servers, 3 * 8 * 50_000)
    cluster.kill_server(dead)
    for server in others:
        cluster.kill_server(server)
        cluster.restart_server(server)
    cluster.save_files(others[0], 8)
    cluster.check_saved_files(others[1])


def test_status_names_the_servers_that_a_static_map_cannot_replace(testbed):
    cluster = LocalCluster(testbed, 5)
    for server in cluster.servers[:2]:
        cluster.kill_server(server)
    warning = wait_until(lambda: next((
        warning for warning in cluster.read_status(cluster.servers[2])["warnings"]
        if "partitions wait" in warning), None), "the warning")
    assert all(text in warning for text in ("server-1", "server-2", "start them", "etcd"))
