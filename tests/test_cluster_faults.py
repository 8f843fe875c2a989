"""P7 on real processes: what clients are told while servers fail must pass `haul check-history`.

Uploads must also go on while a single server is faulty. Power loss needs the simulated disk, and is
covered by `haul stress cluster`.
"""

import contextlib
import os
import random
import shutil
import signal
import time

import pytest

from harness.fault_cluster import FAKETIME_LIBRARY, ROUTER_HOST, FaultCluster
from harness.history_recorder import HistoryRecorder
from harness.recorded_load import LoadOptions, RecordedLoad

pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd-server is not installed")

SEED = int(os.environ.get("HAUL_FAULT_SEED", "1"))
RANDOM_FAULT_COUNT = int(os.environ.get("HAUL_FAULT_COUNT", "6"))
TRUCK_HOST = "10.3.0.2"


@contextlib.contextmanager
def run_checked_load(cluster):
    """Loads the cluster inside the block. Then reads everything, and checks every answer."""
    testbed = cluster.testbed
    recorder = HistoryRecorder(cluster.get_client_program(), testbed.make_path("history"),
                               testbed.get_credentials("operator"))
    load = RecordedLoad(testbed, recorder, LoadOptions(
        [member.advertised for member in cluster.members],
        [server.admin for server in cluster.servers], cluster.client_arguments, seed=SEED))
    try:
        load.wait_for_uploads()
        yield load
        load.wait_for_every_truck()
    finally:
        load.stop()
    cluster.wait_until_healthy()
    load.read_everything([member.admin for member in cluster.members])
    for server in cluster.servers:
        for time_ns in server.damage_times_ns:
            recorder.record_copy_loss(time_ns)
    print(recorder.check_history())
    assert recorder.errors == []
    assert load.success_counts["query"] > 10


def get_hosts(members):
    return [member.host for member in members]


@contextlib.contextmanager
def partition_hosts(cluster, left, right):
    with cluster.drop_packets(left, right), cluster.drop_packets(right, left):
        yield


def test_kills_pauses_and_a_rolling_restart(testbed):
    cluster = FaultCluster(testbed, 4)
    first, second = cluster.members[:2]
    with run_checked_load(cluster) as load:
        for fault in (first.end_process, second.pause_process):
            with fault():
                load.wait_for_every_truck()
            cluster.wait_until_healthy()
        with contextlib.ExitStack() as stack:
            for member in cluster.members:
                stack.enter_context(member.end_process())
        cluster.wait_until_healthy()
        for member in cluster.members:
            with member.end_process(signal.SIGTERM):
                load.wait_for_uploads(3)
            cluster.wait_until_healthy()


def test_each_disk_in_turn_returns_empty_or_old(testbed):
    cluster = FaultCluster(testbed, 3)
    first, second, third = cluster.members
    with run_checked_load(cluster) as load:
        with first.end_process():
            old_disk = first.copy_disk()
        cluster.wait_until_healthy()
        # The wiped server holds one of the only two copies of what the third one missed.
        for wiped, lagging, disk in ((first, third, old_disk), (second, first, None),
                                     (third, second, None)):
            with lagging.end_process():
                load.wait_for_uploads()
                with wiped.end_process():
                    wiped.replace_disk(disk)
            cluster.wait_until_healthy()


@pytest.mark.parametrize(("prefix", "spares_frame_copy"), [
    ("data-", False), ("index-", False), ("index-", True)])
def test_flipped_bits(testbed, prefix, spares_frame_copy):
    cluster = FaultCluster(testbed, 3)
    damaged, other, _ = cluster.members
    with run_checked_load(cluster) as load:
        load.wait_for_every_truck()
        damaged.flip_bits(prefix, 20, random.Random(SEED), spares_frame_copy)
        load.wait_for_uploads()
        with damaged.end_process():
            pass
        # A server that has lost both copies of an index frame must say so, and is then refilled.
        if cluster.wait_for_index_check(damaged):
            assert prefix == "index-" and not spares_frame_copy
            damaged.process.kill()
            damaged.replace_disk()
            damaged.start()
        cluster.wait_until_healthy()
        with other.end_process():
            load.wait_for_uploads()


def test_servers_join_and_leave_while_others_and_etcd_fail(testbed):
    cluster = FaultCluster(testbed, 3, spare_count=2)
    first, second, third = cluster.members
    with run_checked_load(cluster) as load:
        with cluster.kill_etcd():
            load.wait_for_every_truck()
        with first.end_process():
            load.wait_for_uploads(3)
        cluster.wait_until_healthy()
        with cluster.add_server(), second.pause_process():
            load.wait_for_uploads(3)
        with cluster.add_server() as added, added.end_process():
            added.replace_disk()
        with cluster.remove_server(first), third.end_process():
            time.sleep(0.5)
        cluster.wait_until_healthy()
        second.process.kill()
        cluster.wait_for_state(second, "missing")
        with cluster.remove_server(second, "--lost"):
            load.wait_for_uploads(3)


def test_leaving_server_keeps_the_last_copy(testbed):
    cluster = FaultCluster(testbed, 4)
    leaving, wiped, lagging, gaining = cluster.members
    with run_checked_load(cluster) as load, contextlib.ExitStack() as stopped_servers:
        stopped_servers.enter_context(lagging.end_process())
        load.wait_for_every_truck()
        stopped_servers.enter_context(gaining.end_process())
        with cluster.remove_server(leaving):
            time.sleep(2)
            with wiped.end_process():
                wiped.replace_disk()
            stopped_servers.close()


def test_lost_server_is_replaced_automatically(testbed):
    cluster = FaultCluster(testbed, 4, replacement_timeout_s=3)
    with run_checked_load(cluster) as load:
        lost = cluster.members.pop()
        lost.process.kill()
        cluster.wait_for_state(lost, "drained")
        cluster.wait_until_healthy()
        with cluster.members[0].end_process():
            cluster.members[0].replace_disk()
            load.wait_for_every_truck()


@pytest.mark.skipif(not FAKETIME_LIBRARY, reason="libfaketime is not installed")
def test_clock_jumps(testbed):
    cluster = FaultCluster(testbed, 3)
    member = cluster.members[0]
    with member.end_process():
        member.set_clock_offset(0)
    cluster.wait_until_healthy()
    with run_checked_load(cluster) as load:
        load.recorder.misdated_admins.add(member.admin)
        # The last two are before and after the validity of every certificate.
        for offset_days in (30, -20_000, 10_000):
            member.set_clock_offset(offset_days)
            load.wait_for_every_truck()
        member.set_clock_offset(0)


@pytest.mark.privileged
@pytest.mark.skipif(not shutil.which("strace"), reason="strace is not installed")
def test_slow_and_failing_syncs(testbed):
    cluster = FaultCluster(testbed, 3)
    first, second, _ = cluster.members
    with run_checked_load(cluster) as load:
        for injection in ("delay_enter=2000000", "error=EIO"):
            with first.alter_syncs(injection):
                load.wait_for_every_truck()
        with first.alter_syncs("error=EIO:when=1+2"), second.alter_syncs("error=EIO:when=1+3"):
            time.sleep(1)


@pytest.mark.privileged
def test_full_and_one_way_partitions(testbed):
    cluster = FaultCluster(testbed, 4, is_isolated=True)
    hosts = get_hosts(cluster.members)
    with run_checked_load(cluster) as load:
        for partition in (partition_hosts(cluster, hosts[:1], hosts + [TRUCK_HOST]),
                          cluster.drop_packets(hosts[1:2], hosts),
                          cluster.drop_packets(hosts, hosts[2:3])):
            with partition:
                load.wait_for_every_truck()
        with partition_hosts(cluster, hosts[:2], hosts[2:]):
            time.sleep(2)


@pytest.mark.privileged
def test_server_cut_off_from_etcd_during_a_handoff(testbed):
    cluster = FaultCluster(testbed, 3, spare_count=1, is_isolated=True)
    hosts = get_hosts(cluster.servers)
    with run_checked_load(cluster) as load, contextlib.ExitStack() as partitions:
        partitions.enter_context(cluster.drop_packets(hosts[:1], [ROUTER_HOST]))
        partitions.enter_context(cluster.drop_packets(hosts, hosts[:1]))
        with cluster.add_server():
            load.wait_for_uploads()
            partitions.close()


@pytest.mark.privileged
def test_full_disks(testbed):
    cluster = FaultCluster(testbed, 3, is_isolated=True)
    first, second, _ = cluster.members
    with run_checked_load(cluster) as load, first.fill_disk():
        load.wait_for_every_truck()
        with second.fill_disk():
            time.sleep(2)


@pytest.mark.privileged
def test_random_overlapping_faults(testbed):
    """Only one server ever loses data, as P7 requires."""
    cluster = FaultCluster(testbed, 5, is_isolated=True)
    generator = random.Random(SEED)
    hosts = get_hosts(cluster.members)

    @contextlib.contextmanager
    def crash_server(member):
        with member.end_process():
            if member is cluster.members[0]:
                member.replace_disk()
            yield

    faults = [
        crash_server,
        crash_server,
        lambda member: member.pause_process(),
        lambda member: member.fill_disk(),
        lambda member: cluster.drop_packets([member.host], generator.sample(hosts, 3)),
        lambda member: cluster.drop_packets([member.host], [TRUCK_HOST, ROUTER_HOST]),
        lambda member: cluster.drop_packets([member.host], hosts),
    ]
    with run_checked_load(cluster):
        for _ in range(RANDOM_FAULT_COUNT):
            with contextlib.ExitStack() as stack:
                for member in generator.sample(cluster.members, generator.randint(1, 3)):
                    stack.enter_context(generator.choice(faults)(member))
                    time.sleep(generator.expovariate(3))
            time.sleep(generator.expovariate(2))
