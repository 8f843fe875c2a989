"""Map changes through a real etcd, and its loss."""

import json
import random
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from harness import wait_until
from harness.etcd import Etcd
from harness.local_cluster import LocalCluster
from harness.ports import reserve_port

TRUCK_COUNT = 8
REPLICATED_BYTES = 3 * TRUCK_COUNT * 50_000


@pytest.fixture
def etcd(testbed):
    return Etcd(testbed)


def change_map(etcd, *arguments):
    return etcd.testbed.run_haul("cluster", *arguments, "--etcd", etcd.url)


def add_server(etcd, server, *options):
    return change_map(etcd, "add", server["name"], "--listen", server["listen"],
                      "--peer", server["peer"], *options)


def read_states(etcd):
    servers = json.loads(change_map(etcd, "show", "--json").stdout or '{"servers": []}')["servers"]
    return {server["name"]: server["state"] for server in servers}


@pytest.mark.threaded
def test_add_drain_and_remove_move_every_copy(testbed, etcd):
    cluster = LocalCluster(testbed, 3, "--etcd", etcd.url, "--spare", 1)
    (spare,), (first, *others) = cluster.spares, cluster.servers
    cluster.save_files(first, TRUCK_COUNT)
    refusal = change_map(etcd, "drain", first["name"])
    assert refusal.returncode == 2 and "needs 3 active servers" in refusal.stderr
    assert change_map(etcd, "drain", "absent").returncode == 3

    assert add_server(etcd, spare).stdout == f"{spare['name']} is active\n"
    assert add_server(etcd, spare).returncode == 0
    cluster.wait_for_stored_bytes([first, *others, spare], REPLICATED_BYTES)
    assert cluster.read_metric(spare, "stored_bytes") > 0

    refusal = change_map(etcd, "remove", first["name"], "--lost")
    assert refusal.returncode == 75 and "still has a lease" in refusal.stderr
    assert read_states(etcd)[first["name"]] == "active"
    assert change_map(etcd, "drain", first["name"]).returncode == 0
    cluster.wait_for_stored_bytes([first], 0)
    cluster.check_saved_files(first)
    assert change_map(etcd, "remove", first["name"]).returncode == 0
    assert first["name"] not in read_states(etcd)
    cluster.kill_server(first)
    cluster.kill_server(others[0])
    cluster.check_saved_files(spare)


def test_drain_is_refused_if_one_truck_exceeds_the_space_of_its_receiver(testbed, etcd):
    cluster = LocalCluster(testbed, 4, "--etcd", etcd.url)
    cluster.save_files(cluster.servers[0], 1, size=90_000)
    cluster.wait_for_stored_bytes(cluster.servers, 3 * 90_000)
    receiver, *_, replica = sorted(cluster.servers,
                                   key=lambda server: cluster.read_metric(server, "stored_bytes"))
    receiver_key, replica_key = (f"/haul/servers/{server['name']}/epoch"
                                 for server in (receiver, replica))
    # A running server does not publish so small a change.
    cluster.kill_server(replica)
    cluster.restart_server(replica)
    wait_until(lambda: " 90000 " in etcd.read_value(replica_key) and etcd.has_key(receiver_key),
               "the reports")
    cluster.kill_server(receiver)
    etcd.replace_value(receiver_key, "1 1 0 70000 0")
    refusal = change_map(etcd, "drain", replica["name"], "--timeout", 1)
    assert refusal.returncode == 75 and "would receive about 90000 bytes" in refusal.stderr
    assert read_states(etcd)[replica["name"]] == "active"


def test_addition_to_three_servers_needs_a_missing_one_declared_lost(testbed, etcd):
    cluster = LocalCluster(testbed, 3, "--etcd", etcd.url, "--spare", 1)
    (spare,), (lost, *others) = cluster.spares, cluster.servers
    cluster.save_files(lost, TRUCK_COUNT)
    cluster.kill_server(lost)
    wait_until(lambda: "missing" in change_map(etcd, "show").stdout, "the end of the lease")
    refusal = add_server(etcd, spare)
    assert refusal.returncode == 75 and "--replace-lost" in refusal.stderr
    refusal = add_server(etcd, spare, "--replace-lost", others[0]["name"])
    assert refusal.returncode == 75 and "still has a lease" in refusal.stderr
    assert add_server(etcd, spare, "--replace-lost", lost["name"]).returncode == 0
    assert read_states(etcd)[lost["name"]] == "drained"
    cluster.wait_for_stored_bytes([*others, spare], REPLICATED_BYTES)


def start_cluster_with_zones(testbed, etcd, replacement_timeout_s):
    """Also returns the servers. The first two share a zone, so their outage stops no truck."""
    cluster = LocalCluster(testbed, 6, "--zones", 3, "--etcd", etcd.url,
                           config=f"cluster.replacement_timeout = '{replacement_timeout_s}s'")
    return cluster, sorted(cluster.servers, key=lambda server: server["zone"])


def test_server_that_stays_lost_is_replaced_unless_two_are_missing(testbed, etcd):
    # Longer than the 5 s lease, so that both servers are missing before either is overdue.
    cluster, (lost, returning, *others) = start_cluster_with_zones(testbed, etcd, 8)
    cluster.save_files(lost, TRUCK_COUNT)
    cluster.wait_for_stored_bytes(cluster.servers, REPLICATED_BYTES)
    with cluster.pause_server(returning):
        cluster.kill_server(lost)
        # Each turn at supervision updates this metric, after the leases of both have expired.
        for server in others:
            wait_until(lambda: cluster.read_metric(server, "cluster_missing_servers") == 2,
                       "a turn at supervision")
        assert set(read_states(etcd).values()) == {"active"}

    wait_until(lambda: read_states(etcd)[lost["name"]] == "drained", "the replacement")
    cluster.wait_for_stored_bytes([returning, *others], REPLICATED_BYTES)
    cluster.check_saved_files(returning)


def test_last_server_to_return_from_a_partition_is_not_replaced(testbed, etcd):
    cluster, (last, first, *others) = start_cluster_with_zones(testbed, etcd, 10)
    key = f"/haul/servers/{last['name']}/epoch"
    wait_until(lambda: etcd.read_value(key), "the first report")
    with cluster.pause_server(last):
        with cluster.pause_server(first):
            for server in others:
                wait_until(lambda: cluster.read_metric(server, "cluster_missing_servers") == 2,
                           "a turn at supervision")
            wait_until(lambda: not etcd.read_value(key), "the replacement timeout")
            time.sleep(3)  # Until the pause of `first` exceeds the timeout too.
        wait_until(lambda: any(cluster.read_metric(server, "cluster_missing_servers") == 1
                               for server in others), "a turn after the first has returned")
    assert set(read_states(etcd).values()) == {"active"}


def test_server_that_had_no_turn_during_a_partition_waits_a_full_timeout_after_it(testbed, etcd):
    timeout_s = 12
    cluster, (last, first, *_) = start_cluster_with_zones(testbed, etcd, timeout_s)
    for server in cluster.servers:
        wait_until(lambda: etcd.read_value(f"/haul/servers/{server['name']}/epoch"), "a report")
    with cluster.pause_server(last):
        # Shorter than the timeout, so `first` does not count it as a pause.
        with cluster.pause_server(first):
            wait_until(lambda: not etcd.has_key(f"/haul/servers/{first['name']}/alive"),
                       "the end of the lease")
            time.sleep(3)
            heal_time = time.monotonic()
        wait_until(lambda: read_states(etcd)[last["name"]] != "active", "the replacement")
        assert time.monotonic() - heal_time >= timeout_s


def test_uploads_and_restarts_continue_without_etcd(testbed, etcd):
    cluster = LocalCluster(testbed, 3, "--etcd", etcd.url)
    first, second, third = cluster.servers
    etcd.process.kill()
    cluster.kill_server(first)
    cluster.save_files(second, TRUCK_COUNT)
    cluster.restart_server(first)
    cluster.kill_server(second)
    cluster.save_files(first, TRUCK_COUNT)
    cluster.check_saved_files(third)
    assert change_map(etcd, "show").returncode == 75


@pytest.mark.parametrize("has_snapshot", [True, False], ids=["old_snapshot", "empty"])
def test_servers_write_the_latest_map_back_to_a_restored_etcd(testbed, etcd, has_snapshot):
    cluster = LocalCluster(testbed, 3, "--etcd", etcd.url, "--spare", 1)
    (spare,), first = cluster.spares, cluster.servers[0]
    snapshot = etcd.save_snapshot() if has_snapshot else None
    assert add_server(etcd, spare).returncode == 0
    cluster.save_files(spare, TRUCK_COUNT)

    etcd.replace_data(snapshot)
    wait_until(lambda: read_states(etcd).get(spare["name"]) == "active", "the latest map")
    assert change_map(etcd, "remove", first["name"]).returncode == 0
    cluster.kill_server(first)
    cluster.wait_for_stored_bytes([*cluster.servers[1:], spare], REPLICATED_BYTES)
    cluster.check_saved_files(spare)


def test_server_rewrites_an_epoch_that_etcd_reverts_during_a_handoff(testbed, etcd):
    cluster = LocalCluster(testbed, 4, "--etcd", etcd.url)
    drained, finished, _, gaining = cluster.servers
    key = f"/haul/servers/{finished['name']}/epoch"
    wait_until(lambda: etcd.read_value(key).startswith("1 "), "the first epoch")
    old_report = etcd.read_value(key)
    with cluster.pause_server(gaining):
        assert change_map(etcd, "drain", drained["name"], "--timeout", 1).returncode == 75
        wait_until(lambda: etcd.read_value(key).startswith("2 "), "the new epoch")
        etcd.replace_value(key, old_report)
        wait_until(lambda: etcd.read_value(key).startswith("2 "), "the rewritten epoch", 20)
    wait_until(lambda: read_states(etcd)[drained["name"]] == "drained", "the end of the handoff")


def test_static_cluster_moves_to_an_etcd_that_requires_certificates(testbed):
    etcd = Etcd(testbed, has_tls=True)
    cluster = LocalCluster(testbed, 4, config=(
        f"[cluster]\netcd_ca = '{etcd.certificate}'\netcd_certificate = '{etcd.certificate}'\n"
        f"etcd_key = '{etcd.key}'"))
    cluster.save_files(cluster.servers[0], TRUCK_COUNT)
    init = ["init", "--map", cluster.directory / "map.json"]
    authority = ["--etcd-ca", etcd.certificate]
    identity = ["--etcd-certificate", etcd.certificate, "--etcd-key", etcd.key]
    assert change_map(etcd, *init, *authority).returncode == 75
    assert change_map(etcd, *init, *identity).returncode == 75
    assert change_map(etcd, *init, *authority, *identity).returncode == 0

    for server in cluster.servers:
        index = server["command"].index("--cluster-map")
        server["command"][index:index + 2] = ["--etcd", etcd.url]
        cluster.kill_server(server)
        cluster.restart_server(server)
    assert change_map(etcd, "drain", "server-1", *authority, *identity).returncode == 0
    cluster.wait_for_stored_bytes(cluster.servers[1:], REPLICATED_BYTES)
    cluster.check_saved_files(cluster.servers[0])


def test_operator_declares_a_server_lost_after_another_has_rebooted(testbed, etcd):
    cluster = LocalCluster(testbed, 4, "--etcd", etcd.url)
    lost, restarted, *others = cluster.servers
    cluster.save_files(lost, TRUCK_COUNT)
    cluster.kill_server(lost)
    cluster.reboot_host(restarted)
    testbed.start_process("restarted", restarted["command"])
    assert change_map(etcd, "remove", lost["name"], "--timeout", 3).returncode == 75
    assert not wait_until(lambda: cluster.read_status(restarted), "an answer")["ready"]

    # The command is refused until the lease of the lost server has expired.
    wait_until(lambda: change_map(etcd, "remove", lost["name"], "--lost").returncode == 0,
               "the removal")
    cluster.wait_for_stored_bytes([restarted, *others], REPLICATED_BYTES)
    cluster.check_saved_files(restarted)


def test_server_that_was_wrongly_declared_lost_returns_the_last_copy(testbed, etcd):
    cluster = LocalCluster(testbed, 4, "--etcd", etcd.url)
    intact, wiped, stale = cluster.leave_one_copy()
    for server in (wiped, stale):
        testbed.start_process(server["name"], server["command"])
    wait_until(lambda: change_map(etcd, "remove", intact["name"], "--lost").returncode == 0,
               "the removal")
    assert intact["name"] not in read_states(etcd)

    testbed.start_process("returned", intact["command"])
    members = [server for server in cluster.servers if server is not intact]
    wait_until(lambda: all(cluster.read_status(server).get("ready") for server in members),
               "readiness")
    cluster.wait_for_stored_bytes(members, 6 * 50_000)
    cluster.check_saved_files(stale)


def test_disk_of_another_cluster_is_refused_and_writes_nothing_to_etcd(testbed, etcd):
    other_etcd = Etcd(testbed)
    other_cluster = LocalCluster(testbed, 4, "--etcd", other_etcd.url)
    assert change_map(other_etcd, "drain", other_cluster.servers[3]["name"]).returncode == 0
    other_cluster.kill_server(other_cluster.servers[0])
    cluster = LocalCluster(testbed, 3, "--etcd", etcd.url)
    restored, entry, _ = cluster.servers
    cluster.save_files(entry, TRUCK_COUNT)
    wait_until(lambda: "cluster_id" in etcd.read_value("/haul/map"), "the cluster id")
    stored_map = etcd.read_value("/haul/map")

    cluster.kill_server(restored)
    shutil.rmtree(restored["data_dir"])
    shutil.copytree(other_cluster.servers[0]["data_dir"], restored["data_dir"])
    testbed.start_process(restored["name"], restored["command"])
    wait_until(lambda: "map has cluster_id" in json.dumps(cluster.read_status(restored)),
               "the refusal")
    assert cluster.run_admin(restored, "list").returncode == 75
    wait_until(lambda: "missing" in change_map(etcd, "show").stdout, "the end of its lease")
    assert etcd.read_value("/haul/map") == stored_map
    cluster.check_saved_files(entry)


def restart_at_another_peer_address(cluster, server):
    cluster.kill_server(server)
    address = f"127.0.0.1:{reserve_port()}"
    command = [address if word == server["peer"] else word for word in server["command"]]
    assert address in command
    server.update(peer=address, pid=cluster.testbed.start_process(server["name"], command).pid)
    wait_until(lambda: cluster.read_status(server), "its status")


def test_add_changes_the_addresses_of_every_member(testbed, etcd):
    cluster = LocalCluster(testbed, 3, "--etcd", etcd.url)
    cluster.save_files(cluster.servers[0], TRUCK_COUNT)
    for server in cluster.servers:
        restart_at_another_peer_address(cluster, server)
    for server in cluster.servers:
        assert add_server(etcd, server).returncode == 0
    wait_until(lambda: all(cluster.read_status(server)["ready"] for server in cluster.servers),
               "readiness")
    cluster.check_saved_files(cluster.servers[0])


def test_running_server_that_its_peers_cannot_reach_is_replaced(testbed, etcd):
    cluster = LocalCluster(testbed, 4, "--etcd", etcd.url,
                           config='[cluster]\nreplacement_timeout = "3s"\n')
    isolated, *others = cluster.servers
    cluster.save_files(isolated, TRUCK_COUNT)
    restart_at_another_peer_address(cluster, isolated)
    wait_until(lambda: read_states(etcd)[isolated["name"]] == "drained", "the replacement")
    assert not cluster.read_status(isolated)["ready"]
    cluster.wait_for_stored_bytes(others, REPLICATED_BYTES)


def replace_stored_bytes(server, old_bytes, new_bytes):
    (path,) = (path for path in Path(server["data_dir"]).glob("data-*")
               if old_bytes in path.read_bytes())
    with path.open("r+b") as file:
        file.seek(file.read().index(old_bytes))
        file.write(new_bytes)


@pytest.mark.parametrize("is_lost", [False, True], ids=["disk_recovers", "declared_lost"])
def test_remove_is_refused_while_the_server_has_a_skipped_only_copy(testbed, etcd, is_lost):
    cluster = LocalCluster(testbed, 4, "--etcd", etcd.url)
    cluster.save_files(cluster.servers[0], 1)
    cluster.wait_for_stored_bytes(cluster.servers, 3 * 50_000)
    receiver, holder, wiped, stale = sorted(
        cluster.servers, key=lambda server: cluster.read_metric(server, "stored_bytes"))
    cluster.kill_server(stale)
    content = random.Random(1).randbytes(50_000).hex()
    sender = testbed.start_haul(
        "send", "-", "--name", "stream", "--json", "--network", "udp", "--server", holder["listen"],
        "--credentials", testbed.get_credentials("truck", "truck-0"), stdin=subprocess.PIPE)
    sender.popen.stdin.write(content.encode())
    sender.popen.stdin.flush()
    sender.wait_for_event("committed", lambda event: event["committed_offset"] == len(content))
    sender.kill()
    for server in (holder, wiped):
        cluster.kill_server(server)
    shutil.rmtree(wiped["data_dir"])
    intact_bytes, damaged_bytes = content[1000:1032].encode(), b"x" * 32
    replace_stored_bytes(holder, intact_bytes, damaged_bytes)
    for server in (holder, wiped, stale):
        server["pid"] = testbed.start_process(server["name"], server["command"]).pid
    wait_until(lambda: all(cluster.read_status(server).get("ready") for server in cluster.servers),
               "readiness")

    refusal = change_map(etcd, "remove", holder["name"])
    assert refusal.returncode == 75 and "lacks bytes" in refusal.stderr, refusal.stderr
    assert read_states(etcd)[holder["name"]] == "drained"
    assert "one copy" in cluster.run_admin(receiver, "list").stdout
    cluster.kill_server(holder)
    if is_lost:
        assert change_map(etcd, "remove", holder["name"], "--lost").returncode == 0
        assert holder["name"] not in read_states(etcd)
        return
    assert change_map(etcd, "remove", holder["name"]).returncode == 75
    replace_stored_bytes(holder, damaged_bytes, intact_bytes)
    cluster.restart_server(holder)
    wait_until(lambda: change_map(etcd, "remove", holder["name"]).returncode == 0, "the removal")
    cluster.kill_server(holder)
    result = cluster.run_admin(receiver, "get", "--partial", "--truck", "truck-0", "stream")
    assert result.stdout == content, result.stderr
