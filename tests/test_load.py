"""`haul load` against a real server."""

import json
import time

import pytest

from harness.etcd import Etcd
from harness.local_cluster import LocalCluster


def write_cluster_file(testbed, server):
    path = testbed.make_path("cluster.json")
    path.write_text(json.dumps({
        "truck_credentials": str(testbed.get_credentials("truck")),
        "operator_credentials": str(testbed.get_credentials("operator")),
        "servers": [{"listen": server.address, "admin": server.admin_address}]}))
    return path


def run_load(testbed, *arguments, **options):
    result = testbed.run_haul("load", "--json", "--threads", 2, *arguments, **options)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout.splitlines()[-1])


def test_real_joins_attach_and_forged_joins_do_not(testbed):
    cluster_path = write_cluster_file(testbed, testbed.start_server())
    summary = run_load(testbed, "--cluster", cluster_path, "--connections", 200, "--duration", 2,
                       "--join-rate", 100, "--forged-join-rate", 1000, "--file-rate", 20,
                       "--size-scale", 0.01, "--ca-dir", testbed.authority_directory)
    assert summary["live_connection_count"] == 200
    assert summary["accepted_join_count"] >= 150
    assert summary["refused_join_count"] == 0
    assert summary["forged_join_count"] == 2000
    assert summary["attached_forged_join_count"] == 0
    assert summary["failed_file_count"] == 0
    assert summary["verified_file_count"] >= summary["saved_file_count"] > 0


def test_late_paths_join_once_each(testbed):
    cluster_path = write_cluster_file(testbed, testbed.start_server())
    summary = run_load(testbed, "--cluster", cluster_path, "--connections", 20, "--duration", 2,
                       "--late-paths", "--join-rate", 20, "--file-rate", 0)
    assert 30 <= summary["accepted_join_count"] <= 40
    assert summary["refused_join_count"] == summary["reopened_connection_count"] == 0


@pytest.mark.parametrize("pacing", [[], ["--paced"]], ids=["bottleneck", "paced"])
def test_busy_trucks_resume_after_a_reset_and_keep_their_rate_limit(testbed, pacing):
    cluster_path = write_cluster_file(testbed, testbed.start_server())
    summary = run_load(testbed, "--cluster", cluster_path, "--connections", 10, "--duration", 4,
                       "--busy-connections", 10, "--file-size", "200kB", "--truck-mbit", 2,
                       "--rtt-ms", 20, "--reconnect-at", 1, *pacing)
    assert summary["reopened_connection_count"] >= 10
    assert summary["resume_max_s"] is not None
    assert 0 < summary["committed_gbit_per_s"] <= 10 * 0.002 * 1.2


def test_interval_starts_at_the_given_time_and_records_each_file(testbed):
    server = testbed.start_server()
    cluster_path = write_cluster_file(testbed, server)
    record_path = testbed.make_path("records.jsonl")
    start_time = time.time() + 2
    summary = run_load(testbed, "--cluster", cluster_path, "--connections", 4, "--duration", 1,
                       "--file-rate", 30, "--file-size", 10_000, "--truck-mbit", 8,
                       "--start-at", start_time, "--record", record_path)
    assert time.time() >= start_time + 1
    records = [json.loads(line) for line in record_path.read_text().splitlines()]
    files = [record for record in records if record["event"] == "file"]
    assert len(files) == summary["small_file_count"] > 0
    assert all(0 <= file["arrival_s"] <= 1 and file["saved_s"] > 0 and file["ideal_s"] >= 0.0099
               for file in files)
    assert all(file["committed_offset"] == file["size"] for file in files)
    hashes = {record["name"]: record["sha256"] for record in records if record["event"] == "saved"}
    assert server.fetch_sha256(files[0]["name"]) == hashes[files[0]["name"]]


def test_seed_repeats_the_arrivals_and_files(testbed):
    cluster_path = write_cluster_file(testbed, testbed.start_server())

    def record_files(seed):
        record_path = testbed.make_path("records.jsonl")
        run_load(testbed, "--cluster", cluster_path, "--connections", 4,
                 "--duration", 1, "--file-rate", 30, "--size-scale", 0.001, "--seed", seed,
                 "--record", record_path)
        records = [json.loads(line) for line in record_path.read_text().splitlines()]
        return (sorted((record["arrival_s"], record["size"])
                       for record in records if record["event"] == "file"),
                sorted(record["sha256"] for record in records if record["event"] == "saved"))

    files = record_files(7)
    assert all(files)
    assert record_files(7) == files != record_files(8)


def test_server_that_dies_before_the_interval_fails_the_run(testbed):
    server = testbed.start_server()
    load = testbed.start_haul("load", "--json", "--cluster", write_cluster_file(testbed, server),
                              "--connections", 5, "--duration", 1, "--file-rate", 0,
                              "--start-at", time.time() + 5)
    load.wait_for_event("connected")
    server.process.kill()
    assert load.wait() == 1
    assert f"server {server.address} never answered" in load.read_stderr()
    assert load.wait_for_event("summary")["live_connection_count"] == 0


@pytest.mark.threaded
def test_trucks_take_new_epochs_while_two_replicas_are_down(testbed):
    cluster = LocalCluster(testbed, 6, "--zones", 3, "--etcd", Etcd(testbed).url)
    load = testbed.start_haul(
        "load", "--json", "--threads", 1, "--cluster", cluster.directory / "cluster.json",
        "--ca-dir", cluster.directory / "ca", "--trucks", 30, "--connections", 30, "--verify", 0,
        "--file-rate", 30, "--file-size", 2000, "--duration", 8, "--drain", 45)
    load.wait_for_event("progress", lambda event: event["saved_file_count"] >= 60)
    for server in cluster.servers[:2]:
        cluster.kill_server(server)
    summary = load.wait_for_event("summary")
    assert summary["failed_file_count"] > 0 and summary["small_saved_max_s"] is not None


def test_each_truck_gets_the_links_of_a_workload(testbed):
    workload_path = testbed.write_workload({"paths": [
        {"name": "modem", "rate_mbit": 2, "middleboxes": [{"type": "nat"}]},
        {"name": "wifi", "rate_mbit": 100, "outages": [{"at_s": 0}]}]})
    summary = run_load(testbed, "--cluster", write_cluster_file(testbed, testbed.start_server()),
                       "--connections", 4, "--busy-connections", 4, "--file-size", "100kB",
                       "--duration", 3, "--workload", workload_path, "--stripped-fraction", 1)
    assert 0.002 < summary["committed_gbit_per_s"] <= 4 * 0.002


@pytest.mark.privileged
def test_packet_network_sends_from_a_routed_prefix(testbed):
    client, server_namespace = (testbed.create_namespace(role) for role in ("client", "server"))
    client.connect_veth("eth0", "10.2.0.1/24", server_namespace, "eth0", "10.2.0.2/24")
    server = testbed.start_server(network="packet", host="10.2.0.2", namespace=server_namespace,
                                  thread_count=3)
    summary = run_load(testbed, "--server", server.address, "--source-prefix", "10.64.0.0/16",
                       "--credentials", testbed.get_credentials("truck"), "--connections", 50,
                       "--duration", 2, "--join-rate", 20, "--forged-join-rate", 500,
                       "--busy-connections", 2, "--file-size", "1MB", "--truck-mbit", 50,
                       namespace=client)
    assert summary["live_connection_count"] == 50
    assert summary["accepted_join_count"] > 0
    assert summary["refused_join_count"] == summary["attached_forged_join_count"] == 0
    assert summary["saved_file_count"] > 0


@pytest.mark.parametrize("content, message", [("{", "parse error"), ("{}", "truck_credentials")])
def test_malformed_cluster_file_is_a_usage_error(testbed, content, message):
    path = testbed.make_path("cluster.json")
    path.write_text(content)
    result = testbed.run_haul("load", "--cluster", path)
    assert result.returncode == 2
    assert str(path) in result.stderr and message in result.stderr
