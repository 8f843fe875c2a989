"""Backups, empty mount points and shared archives: no server answers from an incomplete index."""

import contextlib
import re
import shutil
import subprocess
import time

import pytest

from harness import wait_until
from harness.agents import save_through_agent, start_agent_once
from harness.export_checks import (check_downloads, export_files, make_config, wait_for_eviction,
                                   write_files)
from harness.export_targets import BUCKET, DirectoryTarget
from harness.ingest_tier import IngestTier, list_uploads, read_status
from harness.local_cluster import find_restart_evidence
from harness.namespaces import run_checked
from harness.s3_stub import S3Stub, make_error
from test_archive import remove_file, run_get
from test_export import make_disk_image, mount_disk_image
from test_released_data import EXPORT_SETTINGS, extract_sample


def wait_for_readiness(tier):
    wait_until(lambda: all(read_status(server)["ready"] for server in tier.servers), "readiness")


def wait_for_archive_check(tier):
    wait_until(lambda: all(run_get(server, "absent").returncode == 3 for server in tier.servers),
               "the end of the archive check")
    # `get` waits for any two replicas, and `erase` for all.
    wait_until(lambda: tier.servers[0].run_admin(
        "erase", "--truck", "truck-1", "--yes", "--prefix", "absent").returncode == 0,
        "the end of every replica's archive check")


def start_on_empty_disks(tier):
    tier.kill()
    for server in tier.servers:
        shutil.rmtree(server.data_directory)
        server.start()


@pytest.mark.parametrize("server_count", [1, 3])
def test_servers_on_backups_wait_for_the_archive(testbed, server_count):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), server_count)
    removed_files = export_files(tier, {"removed": 1000})
    tier.kill()
    backups = [shutil.copytree(server.data_directory, testbed.make_path("backup"))
               for server in tier.servers]
    tier.start()
    files = export_files(tier, {"later": 1000})
    assert remove_file(tier.servers[0], removed_files).returncode == 0
    tier.kill()
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    for server, backup in zip(tier.servers, backups):
        shutil.rmtree(server.data_directory)
        backup.rename(server.data_directory)
    for _ in range(2):
        tier.kill()
        for server in tier.servers:
            server.start()
        tier.wait_for_warning("SlowDown")
        time.sleep(6)  # A server with its own disk is ready after 5 s.
        assert run_get(tier.servers[0], "later").returncode == 75
        assert tier.start_send(removed_files).wait() == 75
    stub.intercept_request = lambda request: None
    # Servers are ready for agents before they have read the archive, while queries still wait.
    wait_for_archive_check(tier)
    assert [upload["name"] for upload in list_uploads(tier.servers[0])] == ["later"]
    check_downloads(tier.servers[0], files)


@pytest.mark.privileged
@pytest.mark.parametrize("server_count", [1, 3])
def test_empty_disks_wait_until_the_archive_is_mounted(testbed, server_count):
    image, target = make_disk_image(testbed), DirectoryTarget(testbed, testbed.directory)
    mount_disk_image(testbed, image, target.directory)
    tier = IngestTier(testbed, f'[export]\ndirectory = "{target.directory}"\n', server_count)
    files = export_files(tier, {"clip": 1000})
    tier.kill()
    wait_until(lambda: subprocess.run(["umount", target.directory]).returncode == 0, "umount")
    start_on_empty_disks(tier)
    tier.wait_for_warning("holds no archive")
    assert run_get(tier.servers[0], "clip").returncode == 75
    assert not list(target.directory.iterdir())
    mount_disk_image(testbed, image, target.directory)
    wait_for_readiness(tier)
    check_downloads(tier.servers[0], files)


@pytest.mark.privileged
def test_names_that_differ_in_case_are_removed_independently_from_exfat(testbed):
    image, directory = testbed.make_path("disk.img"), testbed.make_path("archive")
    directory.mkdir()
    run_checked(["truncate", "--size", "16M", image])
    run_checked(["/usr/sbin/mkfs.exfat", image])
    run_checked(["mount", "-t", "exfat-fuse", "-o", "loop", image, directory])
    testbed.callback(subprocess.run, ["umount", "--lazy", directory])
    tier = IngestTier(testbed, f'[export]\ndirectory = "{directory}"\n')
    first_files, second_files = [export_files(tier, {name: 1000}) for name in ("clip", "CLIP")]
    assert remove_file(tier.servers[0], first_files).returncode == 0
    check_downloads(tier.servers[0], second_files)
    assert remove_file(tier.servers[0], second_files).returncode == 0
    assert not [*directory.rglob("*@*"), *directory.glob(".haul/references/*")]


def test_a_single_server_needs_its_own_id_in_a_clusters_archive(testbed):
    stub = S3Stub(testbed)
    single = IngestTier(testbed, "")
    single.kill()
    # It starts again as a new server, not as one that has lost its directory.
    for marker_path in testbed.directory.rglob(".data-directory-*"):
        marker_path.unlink()
    cluster = IngestTier(testbed, make_config(stub), 3)
    files = export_files(cluster, {"clip": 1000})
    single.config_path.write_text(make_config(stub))
    start_on_empty_disks(single)
    wait_until(lambda: "export.cluster_id" in str(read_status(single.servers[0])), "the refusal")
    assert run_get(single.servers[0], "clip").returncode == 75

    single.restart_with_config(make_config(stub, f'cluster_id = "{"ab" * 16}"'))
    export_files(single, {"clip": 1000})
    assert remove_file(single.servers[0], files).returncode == 0
    check_downloads(cluster.servers[0], files)
    export_files(single, {"first": 1000})
    single.restart_with_config(make_config(stub))
    export_files(single, {"second": 1000})


def test_a_repeated_upgrade_does_not_adopt_the_id_of_the_trial(testbed):
    tier, _ = extract_sample(testbed, "0.1.1", "servers-1")
    [server] = tier.servers
    old_directory = shutil.copytree(server.data_directory, testbed.make_path("old"))
    tier.write_config(EXPORT_SETTINGS)
    tier.start()
    tier.send_files(write_files(testbed, {"trial": 1000}))
    tier.wait_for_export()
    tier.kill()
    shutil.rmtree(server.data_directory)
    old_directory.rename(server.data_directory)
    server.arguments += ["--state-dir", testbed.make_path("state")]
    server.start()
    wait_until(lambda: "export.cluster_id" in str(read_status(server)), "the refusal")
    tier.restart(f'{EXPORT_SETTINGS}\ncluster_id = "{"ab" * 16}"')
    assert "trial" not in {upload["name"] for upload in list_uploads(server)}


def test_one_server_without_the_archive_does_not_suspend_a_restored_cluster(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), 3)
    tier.kill()
    backups = [shutil.copytree(server.data_directory, testbed.make_path("backup"))
               for server in tier.servers]
    tier.start()
    files = export_files(tier, {"clip": 1000})
    tier.kill()
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    for server, backup in zip(tier.servers, backups):
        shutil.rmtree(server.data_directory)
        backup.rename(server.data_directory)
        server.start()
        tier.config_path.write_text(make_config(stub) + 'region = "valid"\n')
    wait_until(lambda: all("rebuilding" in str(read_status(server)) for server in tier.servers),
               "every server to wait for the archive")
    stub.intercept_request = lambda request: (
        None if "/valid/" in request.headers["authorization"] else make_error(403, "AccessDenied"))
    wait_for_readiness(tier)
    check_downloads(tier.servers[1], files)


def test_a_return_to_the_previous_data_directory_counts_as_a_restore(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), 3)
    for moves_forward in (True, False):
        tier.kill()
        for server in tier.servers:
            path = server.data_directory
            if moves_forward:
                path = shutil.copytree(path, testbed.make_path("new-disk"))
            server.arguments[server.arguments.index("--data-dir") + 1] = path
        tier.start()
        if moves_forward:
            files = export_files(tier, {"clip": 1000})
    check_downloads(tier.servers[0], files)


@contextlib.contextmanager
def use_other_hosts(testbed, tier):
    """Afterwards the servers are stopped, with their previous disks and /dev/shm."""
    evidence_paths = [find_restart_evidence(server.process.pid) for server in tier.servers]
    tier.kill()
    evidence = {path: path.read_bytes() for path in evidence_paths}
    backups = [shutil.copytree(server.data_directory, testbed.make_path("backup"))
               for server in tier.servers]
    tier.start()
    yield
    tier.kill()
    for server, backup, path in zip(tier.servers, backups, evidence_paths):
        shutil.rmtree(server.data_directory)
        backup.rename(server.data_directory)
        path.write_bytes(evidence[path])


def export_from_agent(tier, name, seed=4):
    """Its epoch is above every ordinal that a `send` of an unknown name receives."""
    files = write_files(tier.testbed, {name: 1000}, seed)
    save_through_agent(tier, files)
    wait_for_eviction(tier)
    return files


def wait_for_refusal(tier, client):
    """The servers refuse each reservation after 5 s, and the client repeats it."""
    time.sleep(7)
    assert client.is_running(), client.describe()
    assert tier.sum_metric("stored_bytes") == 0


def send_after_outage(tier, stub, files):
    """`send` starts while the archive is down, and saves nothing until it answers."""
    client = tier.start_send(files)
    wait_for_refusal(tier, client)
    stub.intercept_request = lambda request: None
    assert client.wait() == 0, client.describe()


def prepare_return_to_old_hosts(testbed, tier, removes_files=False):
    """Leaves the servers stopped. Returns the files that other hosts have exported meanwhile."""
    first_files = export_from_agent(tier, "first")
    with use_other_hosts(testbed, tier):
        files = export_files(tier, {"later": 1000})
        if removes_files:
            for removed_files in (first_files, files):
                assert remove_file(tier.servers[0], removed_files).returncode == 0
    return files


def test_a_return_to_hosts_that_were_not_rebooted_reads_the_newer_manifests(testbed):
    tier = IngestTier(testbed, make_config(S3Stub(testbed)), 3)
    files = prepare_return_to_old_hosts(testbed, tier)
    tier.start()
    check_downloads(tier.servers[0], files)


@pytest.mark.parametrize("server_count", [1, 3])
def test_old_hosts_deny_no_file_while_the_archive_is_down(testbed, server_count):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), server_count)
    files = prepare_return_to_old_hosts(testbed, tier)
    [sha256] = files.values()
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    tier.start()
    new_files = write_files(testbed, {"new": 1000})
    save_through_agent(tier, new_files)
    for server in tier.servers:
        check_downloads(server, new_files)
        for command, *arguments in (["get", "later"], ["remove", "--sha256", sha256, "later"],
                                    ["list"], ["erase", "--yes", "--prefix", "later"]):
            result = server.run_admin(command, "--truck", "truck-1", *arguments)
            assert result.returncode == 75, result
    stub.intercept_request = lambda request: None
    wait_for_archive_check(tier)
    check_downloads(tier.servers[0], files)


@pytest.mark.parametrize("server_count", [1, 3])
def test_old_hosts_return_no_replaced_version_while_the_archive_is_down(testbed, server_count):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub, "evict = false"), server_count)
    tier.send_files(write_files(testbed, {"clip": 1000}))
    tier.wait_for_metric("exported_uploads", server_count)
    with use_other_hosts(testbed, tier):
        files = write_files(testbed, {"clip": 1000}, seed=3)
        tier.send_files(files)
        tier.wait_for_metric("exported_uploads", 2 * server_count)
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    tier.start()
    assert {run_get(server, "clip").returncode for server in tier.servers} == {75}
    stub.intercept_request = lambda request: None
    wait_for_archive_check(tier)
    check_downloads(tier.servers[0], files)


@pytest.mark.parametrize("server_count", [1, 3])
def test_old_hosts_keep_a_removed_file_that_was_sent_again(testbed, server_count):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), server_count)
    files = prepare_return_to_old_hosts(testbed, tier, removes_files=True)
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    tier.start()
    send_after_outage(tier, stub, files)
    wait_for_archive_check(tier)
    wait_for_eviction(tier)
    check_downloads(tier.servers[0], files)
    assert run_get(tier.servers[0], "first").returncode == 3


@pytest.mark.parametrize("server_count", [1, 3])
def test_old_hosts_grant_no_epoch_to_an_agent_without_state_while_the_archive_is_down(
        testbed, server_count):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), server_count)
    export_files(tier, {"first": 1000})
    with use_other_hosts(testbed, tier):
        for seed in (1, 2):
            export_from_agent(tier, "clip", seed)
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    tier.start()
    files = write_files(testbed, {"clip": 1000}, seed=3)
    agent = start_agent_once(tier, files, "new-agent-state")
    wait_for_refusal(tier, agent)
    stub.intercept_request = lambda request: None
    assert agent.wait() == 0, agent.describe()
    wait_for_archive_check(tier)
    check_downloads(tier.servers[0], files)


@pytest.mark.parametrize("has_agent_version", [False, True])
@pytest.mark.parametrize("server_count", [1, 3])
def test_an_upload_to_old_hosts_outranks_those_of_the_other_hosts(
        testbed, server_count, has_agent_version):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), server_count)
    export_files(tier, {"first": 1000})
    with use_other_hosts(testbed, tier):
        for seed in (1, 2):
            export_files(tier, {"clip": 1000}, seed)
        if has_agent_version:
            export_from_agent(tier, "clip")
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    tier.start()
    files = write_files(testbed, {"clip": 1000}, seed=3)
    send_after_outage(tier, stub, files)
    wait_for_archive_check(tier)
    check_downloads(tier.servers[0], files)


@pytest.mark.parametrize("server_count, has_agent_version, reboots",
                         [(3, False, True), (1, True, False), (3, True, False), (4, True, True)])
def test_a_rebuild_keeps_a_removed_file_that_was_sent_again_to_old_hosts(
        testbed, server_count, has_agent_version, reboots):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), server_count)
    first_files = export_files(tier, {"first": 1000})
    with use_other_hosts(testbed, tier):
        if has_agent_version:
            assert remove_file(tier.servers[0], export_from_agent(tier, "clip")).returncode == 0
        files = export_files(tier, {"clip": 1000})
        for removed_files in (first_files, files):
            assert remove_file(tier.servers[0], removed_files).returncode == 0
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    tier.start()
    send_after_outage(tier, stub, files)
    if reboots:
        for server in tier.servers:
            find_restart_evidence(server.process.pid).unlink()
    tier.kill()
    tier.start()
    wait_for_archive_check(tier)
    wait_for_eviction(tier)
    start_on_empty_disks(tier)
    wait_for_readiness(tier)
    check_downloads(tier.servers[0], files)
    assert remove_file(tier.servers[0], files).returncode == 0
    start_on_empty_disks(tier)
    wait_for_readiness(tier)
    assert list_uploads(tier.servers[0]) == []


def test_a_restarted_cluster_accepts_the_uploads_of_agents_while_the_archive_is_down(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), 3)
    export_from_agent(tier, "first")
    tier.kill()
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    tier.start()
    save_through_agent(tier, write_files(testbed, {"later": 1000}))
    stub.intercept_request = lambda request: None
    wait_for_archive_check(tier)
    wait_for_eviction(tier)


def test_an_unreadable_manifest_stops_no_export_after_a_restart(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), 3)
    export_files(tier, {"first": 1000})
    files = export_files(tier, {"second": 1000})
    # Each server that does not yet have the cursor of these manifests reads them, and stores it.
    tier.restart_with_config(make_config(stub))
    wait_for_archive_check(tier)
    assert [server.process.stop() for server in tier.servers] == [0] * 3
    manifest_keys = {key for key in list(stub.objects) if key.startswith(".haul/index/")}
    stub.intercept_request = lambda request: (
        make_error(500, "InternalError") if request.key in manifest_keys else None)
    tier.start()
    tier.send_files(write_files(testbed, {"later": 1000}))
    tier.wait_for_metric("stored_bytes", 0)
    wait_for_archive_check(tier)
    check_downloads(tier.servers[0], files)


def start_on_new_hosts(testbed, tier, config):
    tier.kill()
    for marker_path in testbed.directory.rglob(".data-directory-*"):
        marker_path.unlink()
    tier.config_path.write_text(config)
    start_on_empty_disks(tier)
    wait_for_readiness(tier)


def test_one_server_with_an_outdated_prefix_does_not_suspend_the_cluster(testbed):
    config = make_config(S3Stub(testbed))
    trial_config = config + 'prefix = "trial"\n'
    tier = IngestTier(testbed, trial_config, 3)
    export_files(tier, {"trial": 1000})
    start_on_new_hosts(testbed, tier, config + 'prefix = "production"\n')
    files = export_files(tier, {"clip": 1000})
    tier.wait_for_metric("exported_uploads", 3)
    server = tier.servers[2]
    server.process.kill()
    tier.config_path.write_text(trial_config)
    server.start()
    wait_until(lambda: "export.cluster_id" in str(read_status(server)), "the refusal")
    check_downloads(tier.servers[0], files)
    wait_for_readiness(tier)
    wait_for_archive_check(tier)


def test_failing_listings_stop_no_export_after_a_restart(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), 3)
    wait_for_readiness(tier)
    export_from_agent(tier, "first")
    tier.wait_for_metric("exported_uploads", 3)
    tier.kill()
    stub.intercept_request = lambda request: (
        make_error(503, "SlowDown") if "list-type" in request.query else None)
    tier.start()
    save_through_agent(tier, write_files(testbed, {"later": 1000}))
    tier.wait_for_metric("stored_bytes", 0)


@pytest.mark.parametrize("keeps_new_id, has_wrong_prefix",
                         [(False, False), (True, False), (False, True)])
def test_a_cluster_that_replaced_its_id_without_the_archive_denies_no_file(
        testbed, keeps_new_id, has_wrong_prefix):
    config = make_config(S3Stub(testbed))
    tier = IngestTier(testbed, config, 3)
    files = export_files(tier, {"clip": 1000})

    start_on_new_hosts(testbed, tier, config + 'prefix = "wrong"\n' if has_wrong_prefix else "")
    tier.kill()
    tier.config_path.write_text(config)
    for server in tier.servers:
        server.start()
    deadline = time.monotonic() + 8  # A restarted cluster is ready after 5 s.
    is_past_deadline = False
    while not is_past_deadline:
        is_past_deadline = time.monotonic() > deadline
        assert [run_get(server, "clip").returncode for server in tier.servers] == [75] * 3
    match = wait_until(lambda: re.search(r'cluster_id = "\w+"', str(read_status(tier.servers[0]))),
                       "the refusal")
    assert run_get(tier.servers[0], "clip").returncode == 75
    if keeps_new_id:
        tier.restart_with_config(config.replace("[export]\n", f"[export]\n{match[0]}\n"))
        files = export_files(tier, {"other": 1000})
    else:
        start_on_new_hosts(testbed, tier, config)
    check_downloads(tier.servers[0], files)


def restart_in_turn(tier, config):
    tier.config_path.write_text(config)
    for server in tier.servers:
        server.process.kill()
        server.start()
        wait_for_readiness(tier)


@pytest.mark.parametrize("server_count", [1, 3])
def test_an_upload_under_a_wrong_prefix_hides_no_file(testbed, server_count):
    config = make_config(S3Stub(testbed))
    tier = IngestTier(testbed, config, server_count)
    export_files(tier, {"clip": 1000})
    start_on_new_hosts(testbed, tier, config + 'prefix = "wrong"\n')
    export_files(tier, {"new": 1000})
    tier.wait_for_metric("exported_uploads", server_count)
    restart_in_turn(tier, config)
    assert {run_get(server, "clip").returncode for server in tier.servers} == {75}
    match = wait_until(lambda: re.search(r'cluster_id = "\w+"', str(read_status(tier.servers[0]))),
                       "the refusal")
    assert {run_get(server, "clip").returncode for server in tier.servers} == {75}
    tier.restart_with_config(config.replace("[export]\n", f"[export]\n{match[0]}\n"))
    assert tier.servers[0].run_admin("archive move").returncode == 0
    wait_for_archive_check(tier)
    check_downloads(tier.servers[0], export_files(tier, {"other": 1000}))


@pytest.mark.parametrize("server_count, has_wrong_prefix", [(1, True), (3, True), (1, False)])
def test_a_corrected_target_and_a_reboot_cause_no_wrong_answer(
        testbed, server_count, has_wrong_prefix):
    config = make_config(S3Stub(testbed), "evict = false")
    tier = IngestTier(testbed, config, server_count)
    tier.send_files(write_files(testbed, {"clip": 1000}))
    tier.wait_for_metric("exported_uploads", server_count)
    start_on_new_hosts(testbed, tier, config + 'prefix = "wrong"\n' if has_wrong_prefix else "")
    files = write_files(testbed, {"new": 1000})
    tier.send_files(files)
    if has_wrong_prefix:
        tier.wait_for_metric("exported_uploads", server_count)
        with use_other_hosts(testbed, tier):
            assert remove_file(tier.servers[0], files).returncode == 0
            evidence_paths = [find_restart_evidence(server.process.pid) for server in tier.servers]
    else:
        evidence_paths = [find_restart_evidence(server.process.pid) for server in tier.servers]
    for path in evidence_paths:
        path.unlink()
    tier.kill()
    tier.config_path.write_text(config)
    if has_wrong_prefix:  # Only the former target has the manifest of the removal.
        for server in tier.servers:
            server.start()
        tier.wait_for_warning("export.cluster_id")
        for name in ("clip", "new"):
            assert run_get(tier.servers[0], name).returncode == 75
        tier.restart_with_config(config + 'prefix = "wrong"\n')
        wait_for_archive_check(tier)
    else:
        tier.start()
    later_files = write_files(testbed, {"later": 1000})
    tier.send_files(later_files)
    check_downloads(tier.servers[0], later_files)
    assert run_get(tier.servers[0], "clip").returncode == (3 if has_wrong_prefix else 75)
    assert run_get(tier.servers[0], "new").returncode == (3 if has_wrong_prefix else 0)


def test_a_restart_during_a_pending_archive_check_suspends_no_peer(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), 3)
    export_from_agent(tier, "clip")
    tier.kill()
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    tier.start()
    wait_for_readiness(tier)
    peer, _, server = tier.servers
    server.process.kill()
    server.start()

    def is_server_ready():
        assert read_status(peer)["ready"]
        return read_status(server)["ready"]

    wait_until(is_server_ready, "the restarted server to be ready")
    save_through_agent(tier, write_files(testbed, {"new": 1000}))
    assert run_get(server, "clip").returncode == 75


def test_replacements_that_get_an_unavailable_archive_in_turn_deny_no_file(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), 3)
    export_files(tier, {"clip": 1000})
    start_on_new_hosts(testbed, tier, "")
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    restart_in_turn(tier, make_config(stub))
    assert {run_get(server, "clip").returncode for server in tier.servers} == {75}
    tier.send_files(write_files(testbed, {"new": 1000}))


def test_a_rolling_restart_and_one_empty_disk_need_no_archive(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), 3)
    wait_until(lambda: all("target answers" in server.process.read_stderr()
                           for server in tier.servers), "every server to reach the archive")
    export_files(tier, {"clip": 1000})
    tier.wait_for_metric("exported_uploads", 3)
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    tier.servers[0].process.kill()
    shutil.rmtree(tier.servers[0].data_directory)
    restart_in_turn(tier, make_config(stub))
    wait_for_archive_check(tier)


@pytest.mark.privileged
def test_a_missing_object_is_lost_in_a_moved_archive_but_not_in_an_outdated_copy(testbed):
    image, target = make_disk_image(testbed), DirectoryTarget(testbed, testbed.directory)
    mount_disk_image(testbed, image, target.directory)
    tier = IngestTier(testbed, f'[export]\ndirectory = "{target.directory}"\n')
    copies = []
    for name in ("first", "clip"):
        tier.restart_with_config(tier.config_path.read_text())
        files = export_files(tier, {name: 1000})
        tier.kill()
        copies.append(shutil.copytree(target.directory, testbed.make_path("copy"),
                                      ignore=shutil.ignore_patterns("clip@*")))
    for directory, exit_code in zip(copies, (75, 1)):
        tier.restart_with_config(f'[export]\ndirectory = "{directory}"\ntrust_directory = true\n')
        assert tier.servers[0].run_admin("archive move").returncode == 0
        wait_for_archive_check(tier)
        assert run_get(tier.servers[0], "clip").returncode == 75
        result = tier.servers[0].run_admin("archive verify", "--accept-loss")
        assert result.returncode == 0 and "truck-1/clip@" in result.stdout, result
        assert run_get(tier.servers[0], "clip").returncode == exit_code
    assert remove_file(tier.servers[0], files).returncode == 0


def test_a_newer_backup_after_an_older_one_counts_as_a_restore(testbed):
    tier = IngestTier(testbed, make_config(S3Stub(testbed)), 3)
    backups = []
    for file_count in (8, 1):
        tier.kill()
        backups.append([shutil.copytree(server.data_directory, testbed.make_path("backup"))
                        for server in tier.servers])
        tier.start()
        for index in range(file_count):
            files = export_files(tier, {f"{file_count}-{index}": 1000})
    for directories in backups:
        tier.kill()
        for server, directory in zip(tier.servers, directories):
            shutil.rmtree(server.data_directory)
            directory.rename(server.data_directory)
        tier.start()
        check_downloads(tier.servers[0], files)


def test_a_prefix_with_dot_segments_is_rebuilt(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub) + 'prefix = "./old/../fleet"\n')
    files = export_files(tier, {"clip": 1000})
    start_on_empty_disks(tier)
    wait_for_readiness(tier)
    check_downloads(tier.servers[0], files)


def test_remove_deletes_noncurrent_objects_while_versioning_is_suspended(testbed, s3):
    tier = IngestTier(testbed, make_config(s3))
    files = export_files(tier, {"clip": 1000})
    s3.client.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Suspended"})
    assert remove_file(tier.servers[0], files).returncode == 0
    assert s3.list_keys() == []


def test_a_failed_get_records_corruption_under_an_unchanged_etag(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub))
    files = write_files(testbed, {"clip": 20_000_000})
    tier.send_files(files)
    wait_for_eviction(tier)
    [key] = stub.list_keys()
    stub.objects[key].content = bytes(20_000_000)
    assert run_get(tier.servers[0], "clip").returncode == 1
    tier.wait_for_metric("archive_lost_uploads", 1)
    tier.send_files(files)
    wait_for_eviction(tier)
    check_downloads(tier.servers[0], files)
