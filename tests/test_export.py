"""Export, eviction and the webhook, with real servers and a real S3 server."""

import hashlib
import os
import shutil
import signal
import subprocess

import pytest

from harness import wait_until
from harness.agents import save_through_agent
from harness.export_checks import (check_downloads, check_target, make_config, wait_for_eviction,
                                   write_files)
from harness.export_targets import BUCKET, PREFIX, DirectoryTarget, S3Target, WebhookReceiver
from harness.ingest_tier import IngestTier, list_uploads, read_status
from harness.namespaces import run_checked
from harness.s3_stub import S3Stub, make_error

# Three parts of 5 MiB at most.
MULTIPART_SIZE = 11_000_000
MIXED_SIZES = {
    "empty": 0, "one byte.txt": 1, "-a+b&c=d?#%41~.log": 5000, "..hidden": 70_000,
    "line\nbreak é.bin": 300_000, "n" * 255: 4096, os.fsdecode(b"latin-\xe9"): 10,
    "front.mp4": MULTIPART_SIZE}


def collect_completions(items):
    """From uploads or events."""
    return {(item["sha256"], item["completion_sequence"]) for item in list(items)}


@pytest.mark.threaded
@pytest.mark.parametrize("server_count", [1, 3])
def test_exports_each_file_once_and_serves_it_after_eviction(testbed, target, server_count):
    webhook = WebhookReceiver(testbed)
    tier = IngestTier(testbed, make_config(target, webhook=webhook), server_count)
    files = write_files(testbed, MIXED_SIZES)
    tier.send_files(files)
    wait_for_eviction(tier)
    tier.wait_for_metric("webhook_events_total", len(files))
    assert tier.sum_metric("exported_objects_total") == len(files)
    assert tier.sum_metric("export_failures_total") == 0
    for server in tier.servers:
        wait_until(lambda: sum(path.stat().st_blocks * 512 for path
                               in server.data_directory.glob("data-*")) < 100_000, "free space")
    assert {(bytes.fromhex(event["name_hex"]), target.fetch_sha256(event["export_key"]))
            for event in webhook.accepted_events} == {
        (os.fsencode(path.name), sha256) for path, sha256 in files.items()}

    tier.kill()
    tier.start()
    tier.send_files(files)
    # Only the bytes that the truck sent before the answer to its open were stored again.
    wait_for_eviction(tier)
    assert tier.sum_metric("committed_bytes_total") < server_count * MULTIPART_SIZE / 2
    assert tier.sum_metric("exported_objects_total") == 0
    check_target(target, tier.servers[-1], files)
    check_downloads(tier.servers[-1], files)


def test_keeps_the_copy_while_s3_is_down(testbed, s3):
    tier = IngestTier(testbed, make_config(s3))
    earlier_files = write_files(testbed, {"earlier": 1000})
    save_through_agent(tier, earlier_files)
    wait_for_eviction(tier)
    s3.process.kill()
    tier.kill()
    tier.start()
    server = tier.servers[0]
    files = write_files(testbed, {"front.mp4": MULTIPART_SIZE})
    save_through_agent(tier, files)
    tier.wait_for_warning(s3.address)
    assert tier.sum_metric("stored_bytes") == MULTIPART_SIZE
    check_downloads(server, files)

    s3.start()
    wait_for_eviction(tier)
    check_target(s3, server, earlier_files | files)
    [sha256] = files.values()
    assert s3.get_part_count(f"truck-1/front@{sha256}.mp4") == 3

    s3.process.kill()
    result = server.run_admin("get", "--truck", "truck-1", "front.mp4")
    assert result.returncode == 75
    assert s3.address in result.stderr


@pytest.mark.parametrize("setting, cause", [({"secret_access_key": "wrong-secret"}, "Signature"),
                                            ({"bucket": "absent"}, "NoSuchBucket")])
def test_names_a_wrong_s3_setting_and_exports_after_the_correction(testbed, s3, setting, cause):
    tier = IngestTier(testbed, "")
    files = write_files(testbed, {"earlier": 1000})
    save_through_agent(tier, files)
    tier.restart_with_config(s3.get_config(**setting))
    tier.wait_for_warning(cause)
    later_files = write_files(testbed, {"log": 2000})
    save_through_agent(tier, later_files)
    files |= later_files
    assert "-secret" not in tier.servers[0].process.read_stderr()
    assert tier.servers[0].process.stop() == 0
    tier.config_path.write_text(s3.get_config())
    tier.start()
    wait_for_eviction(tier)
    check_target(s3, tier.servers[0], files)


def test_verifies_the_certificate_of_the_s3_server(testbed):
    s3 = S3Target(testbed, uses_tls=True)
    tier = IngestTier(testbed, "")
    files = write_files(testbed, {"log": 1000})
    tier.send_files(files)
    tier.restart_with_config(s3.get_config())
    tier.wait_for_warning("certificate")
    tier.restart_with_config(s3.get_config() + f'ca_file = "{s3.certificate_path}"\n')
    wait_for_eviction(tier)
    check_target(s3, tier.servers[0], files)


def test_stops_while_s3_does_not_answer_and_exports_after_the_restart(testbed, s3):
    tier = IngestTier(testbed, make_config(s3))
    s3.process.send_signal(signal.SIGSTOP)
    files = write_files(testbed, {"front.mp4": MULTIPART_SIZE})
    tier.send_files(files)
    check_downloads(tier.servers[0], files)
    assert tier.servers[0].process.stop() == 0
    s3.process.send_signal(signal.SIGCONT)
    tier.start()
    wait_for_eviction(tier)
    check_target(s3, tier.servers[0], files)


def test_loses_nothing_when_the_server_is_killed_during_exports(testbed, target):
    tier = IngestTier(testbed, "")
    files = write_files(testbed, {f"{index}.bin": index ** 3 * 30 for index in range(60)})
    tier.send_files(files)
    tier.config_path.write_text(make_config(target, "concurrency = 1"))
    for object_count in (1, 20, 40, 55):
        tier.kill()
        tier.servers[0].start()
        wait_until(lambda: len(target.list_keys()) >= object_count, "exported objects")
    wait_for_eviction(tier)
    check_target(target, tier.servers[0], files)


def test_does_not_evict_to_the_device_of_the_data(testbed):
    target, webhook = DirectoryTarget(testbed, testbed.directory), WebhookReceiver(testbed)
    tier = IngestTier(testbed, make_config(target, webhook=webhook))
    files = write_files(testbed, {"log": 1000})
    tier.send_files(files)
    tier.wait_for_metric("webhook_events_total", 1)  # The event follows the eviction.
    check_target(target, tier.servers[0], files)
    assert tier.sum_metric("stored_bytes") == 1000


def test_does_not_evict_to_memory(testbed):
    target, webhook = DirectoryTarget(testbed), WebhookReceiver(testbed)
    (target.directory / ".haul").mkdir()
    tier = IngestTier(testbed, f'[export]\ndirectory = "{target.directory}"\n'
                      + webhook.get_config())
    files = write_files(testbed, {"log": 1000})
    tier.send_files(files)
    tier.wait_for_metric("webhook_events_total", 1)
    check_target(target, tier.servers[0], files)
    assert tier.sum_metric("stored_bytes") == 1000
    tier.servers[0].process.wait_for_log("not evicted")


def make_disk_image(testbed):
    image = testbed.make_path("disk.img")
    try:
        run_checked([shutil.which("mkfs.ext4") or "/usr/sbin/mkfs.ext4", "-q", image, "16M"])
    except OSError as error:
        pytest.skip(f"cannot run mkfs.ext4: {error}")
    return image


def mount_disk_image(testbed, image, directory):
    directory.mkdir(exist_ok=True)
    try:
        run_checked(["mount", "-o", "loop", image, directory])
    except RuntimeError as error:
        pytest.skip(f"cannot mount a loop device: {error}")
    testbed.callback(subprocess.run, ["umount", "--lazy", "--quiet", directory])


@pytest.mark.privileged
def test_evicts_only_while_the_export_file_system_is_mounted(testbed):
    data_disk, export_image = testbed.make_path("data-disk"), make_disk_image(testbed)
    mount_disk_image(testbed, make_disk_image(testbed), data_disk)
    target, webhook = DirectoryTarget(testbed, testbed.directory), WebhookReceiver(testbed)
    (target.directory / ".haul").mkdir()
    tier = IngestTier(testbed, f'[export]\ndirectory = "{target.directory}"\n'
                      + webhook.get_config(), data_directory=data_disk / "data")
    server = tier.servers[0]
    first_files = write_files(testbed, {"first": 1000})
    tier.send_files(first_files)
    tier.wait_for_metric("webhook_events_total", 1)
    assert tier.sum_metric("stored_bytes") == 1000

    mount_disk_image(testbed, export_image, target.directory)
    wait_for_eviction(tier)
    check_target(target, server, first_files)

    wait_until(lambda: subprocess.run(["umount", target.directory]).returncode == 0, "umount")
    second_files = write_files(testbed, {"second": 2000}, seed=1)
    tier.send_files(second_files)
    tier.wait_for_warning("nothing mounted")
    assert tier.sum_metric("stored_bytes") == 2000
    assert server.run_admin("get", "--truck", "truck-1", "first").returncode == 75

    mount_disk_image(testbed, export_image, target.directory)
    wait_for_eviction(tier)
    check_target(target, server, first_files | second_files)


def test_get_fails_if_the_exported_object_was_altered(testbed, target):
    tier = IngestTier(testbed, make_config(target))
    tier.send_files(write_files(testbed, {"log": 1000}))
    wait_for_eviction(tier)
    [key] = target.list_keys()
    for content, cause in ((bytes(1000), "SHA-256"), (bytes(10), "has 10 bytes")):
        target.replace_object(key, content)
        result = tier.servers[0].run_admin("get", "--truck", "truck-1", "log")
        assert result.returncode == 1
        assert cause in result.stderr


def evict_prefix(testbed, target, server_count):
    """Returns the tier, the file's path and SHA-256, and an offset that was reported committed."""
    config = make_config(target, 'partial_idle_time = "3s"', export_delay="2s")
    tier = IngestTier(testbed, config, server_count, is_slow=True)
    [(path, sha256)] = write_files(testbed, {"front.mp4": 8_000_000}).items()
    client = tier.start_send([path])
    reported_offset = client.wait_for_event("committed")["committed_offset"]
    client.kill()
    wait_until(target.list_keys, "the partial file")
    tier.kill()  # Ends the session of the killed client, which would delay the eviction.
    tier.start()
    wait_for_eviction(tier)
    return tier, path, sha256, reported_offset


@pytest.mark.parametrize("server_count", [1, 3])
def test_exports_an_idle_prefix_and_completes_the_upload_later(testbed, target, server_count):
    tier, path, sha256, reported_offset = evict_prefix(testbed, target, server_count)
    server = tier.servers[0]
    [upload] = list_uploads(server)
    assert not upload["complete"] and upload["committed_offset"] >= reported_offset
    prefix_sha256 = hashlib.sha256(path.read_bytes()[:upload["committed_offset"]]).hexdigest()
    assert upload["export_key"].startswith(".partial/truck-1/front@")
    assert target.fetch_sha256(upload["export_key"]) == prefix_sha256
    assert server.fetch_sha256(path.name, "--partial") == prefix_sha256
    tier.send_files([path])
    wait_for_eviction(tier)
    assert server.fetch_sha256(path.name) == sha256


@pytest.mark.parametrize("server_count", [1, 3])
def test_an_altered_prefix_is_never_returned_and_the_truck_sends_it_again(testbed, server_count):
    target = DirectoryTarget(testbed)
    tier, path, sha256, _ = evict_prefix(testbed, target, server_count)
    server = tier.servers[0]
    [upload] = list_uploads(server)
    target.replace_object(upload["export_key"], bytes(upload["committed_offset"]))
    result = server.run_admin("get", "--partial", "--truck", "truck-1", path.name)
    assert (result.returncode, len(result.stdout)) == (1, 0)
    assert upload["export_key"] in result.stderr

    tier.send_files([path])
    assert server.fetch_sha256(path.name) == sha256


def test_repeats_an_event_with_one_id_across_a_crash(testbed):
    webhook = WebhookReceiver(testbed)
    webhook.status_code = 503
    tier = IngestTier(testbed, webhook.get_config())
    [(path, sha256)] = write_files(testbed, {"log": 1000}).items()
    tier.send_files([path])
    tier.wait_for_warning("HTTP 503")
    tier.kill()
    webhook.status_code = 200
    tier.start()
    [event] = wait_until(lambda: webhook.accepted_events, "the event")
    assert event == webhook.refused_events[0]
    assert (event["truck"], event["name"], event["size"], event["sha256"]) == (
        "truck-1", "log", 1000, sha256)
    assert webhook.last_headers["Idempotency-Key"] == event["id"]
    assert webhook.last_headers["Authorization"] == f"Bearer {webhook.BEARER_TOKEN}"


@pytest.mark.parametrize("server_count", [1, 4])
def test_rebuilds_the_index_after_every_disk_is_lost(testbed, target, server_count):
    webhook = WebhookReceiver(testbed)
    tier = IngestTier(testbed, make_config(target, webhook=webhook), server_count)
    versions = [write_files(testbed, {"log": 1000}, seed) for seed in (1, 2)]
    [(removed_path, removed_sha256)] = write_files(testbed, {"removed": 10}).items()
    tier.send_files([removed_path])
    wait_for_eviction(tier)
    assert tier.servers[0].run_admin("remove", "--truck", "truck-1", "--sha256", removed_sha256,
                                     "removed").returncode == 0
    for files in (versions[0], versions[1], versions[0]):
        tier.send_files(files)
    for index in range(2, 6):
        tier.send_files(write_files(testbed, {"other": 100}, index), f"truck-{index}")
    # An event follows its manifest, and a repeated completion has no other sign of one.
    wait_until(lambda: collect_completions(list_uploads(tier.servers[0]))
               <= collect_completions(webhook.accepted_events), "the last events")
    wait_for_eviction(tier)
    tier.wait_for_metric("export_unwritten_manifest_entries", 0)
    expected_uploads = list_uploads(tier.servers[0])

    tier.kill()
    webhook.accepted_events.clear()
    for server in tier.servers:
        shutil.rmtree(server.data_directory)
    tier.config_path.write_text(make_config(target, "rebuild_index = true", webhook))
    tier.start()
    assert list_uploads(tier.servers[-1]) == expected_uploads
    check_downloads(tier.servers[-1], versions[0])
    tier.send_files(versions[1])
    check_downloads(tier.servers[-1], versions[1])
    wait_until(lambda: webhook.accepted_events, "the event of the new completion")
    assert {event["sha256"] for event in webhook.accepted_events} == set(versions[1].values())


def test_a_cluster_is_unavailable_until_one_server_has_rebuilt_the_index(testbed):
    s3 = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(s3), 4)
    files = write_files(testbed, {"log": 1000})
    tier.send_files(files)
    wait_for_eviction(tier)
    tier.kill()
    s3.intercept_request = lambda request: (
        make_error(503, "SlowDown") if request.key.startswith(".haul/index/") else None)
    for server in tier.servers:
        shutil.rmtree(server.data_directory)
    tier.config_path.write_text(make_config(s3, "rebuild_index = true"))
    tier.servers[0].start()
    tier.config_path.write_text(make_config(s3))
    for server in tier.servers[1:]:
        server.start()
    for server in tier.servers:
        wait_until(lambda: "rebuilding" in str(read_status(server)), "the rebuild in the status")
        assert server.run_admin("get", "--truck", "truck-1", "log").returncode == 75
        assert server.run_admin("list").returncode == 75
    assert tier.start_send(files).wait() == 75

    s3.intercept_request = lambda request: None
    for server in tier.servers:
        wait_until(lambda: read_status(server)["ready"], "the end of the rebuild")
        check_downloads(server, files)


def test_rebuilds_from_more_manifests_than_one_s3_listing_holds(testbed, s3):
    tier = IngestTier(testbed, make_config(s3))
    tier.send_files(write_files(testbed, {str(index): 1 for index in range(1050)}))
    wait_for_eviction(tier)
    tier.kill()
    shutil.rmtree(tier.servers[0].data_directory)
    # Manifests hold many uploads, so a full page of copies of the first one precedes them.
    first_key = s3.client.list_objects_v2(
        Bucket=BUCKET, Prefix=PREFIX + ".haul/index/")["Contents"][0]["Key"]
    directory, name = first_key.rsplit("/", 1)
    for index in range(1000):
        s3.client.copy_object(Bucket=BUCKET, Key=f"{directory}/00{index}-{name}",
                              CopySource={"Bucket": BUCKET, "Key": first_key})
    tier.config_path.write_text(make_config(s3, "rebuild_index = true"))
    tier.start()
    assert len(list_uploads(tier.servers[0])) == 1050


def test_another_replica_exports_for_a_dead_one(testbed, s3):
    tier = IngestTier(testbed, make_config(s3, export_delay="3s"), 3)
    dead_server = tier.servers.pop()
    dead_server.process.kill()
    files = {}
    for index in range(12):
        truck_files = write_files(testbed, {"log": 50_000}, index)
        tier.send_files(truck_files, f"truck-{index}")
        files |= truck_files
    wait_for_eviction(tier)
    dead_server.start()
    tier.servers.append(dead_server)
    tier.wait_for_metric("exported_uploads", 3 * len(files))
    tier.wait_for_metric("stored_bytes", 0)
    check_target(s3, dead_server, files)


def test_one_replica_alone_neither_exports_nor_evicts(testbed, s3):
    tier = IngestTier(testbed, "", 3)
    files = write_files(testbed, {"log": 50_000})
    tier.send_files(files)
    tier.wait_for_metric("stored_bytes", 3 * 50_000)
    tier.kill()
    tier.config_path.write_text(make_config(s3, export_delay="1s"))
    tier.servers[0].start()
    wait_until(lambda: tier.sum_metric("unexported_age_seconds") >= 4, "twice the export delay")
    assert (tier.sum_metric("stored_bytes"), s3.list_keys()) == (50_000, [])
    for server in tier.servers[1:]:
        server.start()
    wait_for_eviction(tier)
    check_target(s3, tier.servers[1], files)
