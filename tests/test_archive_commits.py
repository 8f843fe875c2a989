"""Large files that commit through chunk objects, with real servers and MinIO."""

import shutil
import signal

import pytest

from harness import wait_until
from harness.agents import save_through_agent
from harness.export_checks import (check_downloads, check_target, make_config, wait_for_eviction,
                                   write_files)
from harness.export_targets import S3Target, find_minio
from harness.ingest_tier import IngestTier, read_status
from harness.releases import get_previous_binary
from harness.testbed import DEFAULT_TRUCK

pytestmark = pytest.mark.skipif(not find_minio(), reason="needs minio")

SETTINGS = "commit_through_archive = true"
CHUNKED_METRIC = "cluster_chunked_bytes_total"


@pytest.fixture
def target(testbed):
    return S3Target(testbed)


def start_tier(testbed, target, **options):
    tier = IngestTier(testbed, make_config(target, SETTINGS, export_delay="1s"), 3, **options)
    tier.wait_for_metric("chunks_ready", 3)
    return tier


def sum_replicated_bytes(tier, cause):
    return sum(read_status(server)["metrics"]["cluster_replicated_bytes_total"][cause]
               for server in tier.servers)


def start_chunked_send(tier, files):
    """Returns the client and its entry server, after the first commit."""
    client = tier.start_send(list(files))
    entry = wait_until(lambda: next((server for server in tier.servers
                                     if read_status(server)["metrics"][CHUNKED_METRIC]), None),
                       "a commit through a chunk")
    return client, entry


def check_export(tier, target, files):
    wait_for_eviction(tier)
    wait_until(lambda: not target.list_chunk_keys(), "the deletion of the chunks")
    check_target(target, tier.servers[0], files)
    check_downloads(tier.servers[1], files)


def test_only_small_files_cross_between_servers(testbed, target):
    tier = start_tier(testbed, target)
    files = write_files(testbed, {"log.txt": 1000, "front.mp4": 40_000_000})
    save_through_agent(tier, files)
    check_export(tier, target, files)
    assert tier.sum_metric(CHUNKED_METRIC) == 40_000_000
    assert sum_replicated_bytes(tier, "size") == 1000
    assert tier.sum_metric("cluster_sent_bytes_total") < 2_000_000


def test_truck_of_the_previous_release_replicates(testbed, target):
    tier = start_tier(testbed, target)
    files = write_files(testbed, {"front.mp4": 5_000_000})
    testbed.get_credentials("truck", DEFAULT_TRUCK)
    new_binary, testbed.binary = testbed.binary, get_previous_binary()
    tier.send_files(list(files))
    testbed.binary = new_binary
    assert sum_replicated_bytes(tier, "old_truck") == 5_000_000
    assert tier.sum_metric("written_chunks_total") == 0


def test_hold_keeps_the_chunks_of_an_unfinished_upload(testbed, target):
    tier = start_tier(testbed, target, is_slow=True)
    client, entry = start_chunked_send(tier, write_files(testbed, {"front.mp4": 60_000_000}))
    client.kill()
    result = entry.run_admin("hold add", "--truck", DEFAULT_TRUCK, "--case", "case-1")
    assert result.returncode == 0, result.stderr
    keys = target.list_chunk_keys()
    assert entry.run_admin("erase", "--truck", DEFAULT_TRUCK, "--yes").returncode != 0
    assert keys and set(keys) <= set(target.list_chunk_keys())


def test_upload_resumes_from_the_chunks_of_a_wiped_entry_server(testbed, target):
    tier = start_tier(testbed, target, is_slow=True)
    files = write_files(testbed, {"front.mp4": 30_000_000})
    client, entry = start_chunked_send(tier, files)
    entry.process.kill()
    shutil.rmtree(entry.data_directory)
    assert client.wait() == 0, client.describe()
    assert tier.sum_metric("cluster_repaired_bytes_total") >= 8 << 20
    entry.start()
    wait_until(lambda: read_status(entry)["ready"], "the wiped server")
    check_export(tier, target, files)


def test_upload_replicates_while_the_archive_does_not_answer(testbed, target):
    tier = start_tier(testbed, target, is_slow=True)
    files = write_files(testbed, {"front.mp4": 30_000_000})
    client, _ = start_chunked_send(tier, files)
    target.process.send_signal(signal.SIGSTOP)
    try:
        assert client.wait() == 0, client.describe()
    finally:
        target.process.send_signal(signal.SIGCONT)
    assert sum_replicated_bytes(tier, "archive") > 0
    check_export(tier, target, files)


def test_erase_deletes_the_chunks_of_an_unfinished_upload(testbed, target):
    tier = start_tier(testbed, target, is_slow=True)
    client, _ = start_chunked_send(tier, write_files(testbed, {"front.mp4": 60_000_000}))
    client.kill()
    assert target.list_chunk_keys()
    result = tier.servers[0].run_admin("erase", "--truck", DEFAULT_TRUCK, "--yes")
    assert result.returncode == 0, result.stderr
    wait_until(lambda: not target.list_chunk_keys(), "the deletion of the chunks")


def test_erase_directly_after_a_rebuild_deletes_the_chunks(testbed, target):
    tier = start_tier(testbed, target, is_slow=True)
    client, _ = start_chunked_send(tier, write_files(testbed, {"front.mp4": 60_000_000}))
    tier.kill()
    client.kill()
    for server in tier.servers:
        shutil.rmtree(server.data_directory)
    tier.start()
    wait_until(lambda: tier.servers[0].run_admin("erase", "--truck", DEFAULT_TRUCK,
                                                 "--yes").returncode == 0, "the erasure")
    assert not target.list_chunk_keys()


@pytest.mark.parametrize("command", [["erase", "--truck", DEFAULT_TRUCK, "--yes"],
                                     ["archive verify"]])
def test_chunks_that_a_copy_of_the_archive_brings_back_are_deleted(testbed, target, command):
    tier = start_tier(testbed, target, is_slow=True)
    files = write_files(testbed, {"front.mp4": 20_000_000})
    client, _ = start_chunked_send(tier, files)
    key = target.list_chunk_keys()[0]
    assert client.wait() == 0, client.describe()
    check_export(tier, target, files)
    target.replace_object(key, b"copied from the former archive")
    result = tier.servers[0].run_admin(*command)
    assert result.returncode == 0, result.stderr
    assert not target.list_chunk_keys()


def test_the_setting_needs_eviction(testbed, target):
    config_path = testbed.make_path("server.toml")
    config_path.write_text(make_config(target, SETTINGS + "\nevict = false"))
    result = testbed.run_haul("serve", "--config", config_path)
    assert result.returncode != 0
    assert "commit_through_archive" in result.stderr
