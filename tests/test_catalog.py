"""Records that have left the index for catalog segments in the archive."""

import hashlib
import json
import os
import shutil
import subprocess

import pytest

from harness import wait_until
from harness.agents import Agent, save_through_agent
from harness.export_checks import check_downloads, export_files, make_config, write_files
from harness.export_targets import DirectoryTarget, WebhookReceiver
from harness.ingest_tier import IngestTier, list_uploads, read_status
from harness.releases import get_previous_binary
from harness.s3_stub import S3Stub, make_error
from harness.uploads import Route
from test_archive import remove_file, run_get
from test_archive_identity import start_on_empty_disks, use_other_hosts, wait_for_archive_check

SETTINGS = 'catalog_delay = "0s"'
START_SECONDS = 1_700_000_000
each_server_count = pytest.mark.parametrize("server_count", [1, 3])


def start_tier(testbed, server_count, settings=SETTINGS):
    stub = S3Stub(testbed)
    return stub, IngestTier(testbed, make_config(stub, settings), server_count)


def list_keys(stub, part):
    return [key for key in list(stub.objects) if key.startswith(".haul/") and part in key]


def wait_for_segments(tier, stub, file_count):
    """Until only segments have the records, and no manifest is left."""
    tier.wait_for_metric("cataloged_uploads", file_count * len(tier.servers))
    tier.wait_for_metric("exported_uploads", 0)
    wait_until(lambda: not list_keys(stub, "/s/"), "the deletion of the manifests")


def fail_requests(stub, part=""):
    stub.intercept_request = lambda request: (
        make_error(503, "SlowDown") if part in request.key else None)


def decompress_segment(content):
    return subprocess.run(["zstd", "-dc"], input=content, check=True, capture_output=True).stdout


def restart_servers(tier):
    tier.kill()
    tier.start()
    wait_for_archive_check(tier)


@each_server_count
def test_answers_stay_the_same_also_after_a_refill_and_a_rebuild(testbed, server_count):
    stub, tier = start_tier(testbed, server_count, 'catalog_delay = "1000d"')
    export_files(tier, {"clip": 1000, "empty": 0})
    files = export_files(tier, {"clip": 2000, "other": 10}, seed=7)
    agent_files = write_files(testbed, {"from_agent": 3000})
    save_through_agent(tier, agent_files)
    assert remove_file(tier.servers[0], export_files(tier, {"removed": 5})).returncode == 0
    expected_uploads = list_uploads(tier.servers[0])
    tier.restart_with_config(make_config(stub, SETTINGS))
    for wiped_servers in ([], tier.servers[:1], tier.servers):
        for server in wiped_servers:
            server.process.kill()
            shutil.rmtree(server.data_directory)
        for server in wiped_servers:
            server.start()
        wait_for_archive_check(tier)
        wait_for_segments(tier, stub, 5)
        for server in tier.servers:
            assert list_uploads(server) == expected_uploads
            check_downloads(server, {**files, **agent_files})
            assert run_get(server, "removed").returncode == 3


@each_server_count
def test_a_file_is_sent_again_removed_and_saved_again(testbed, server_count):
    stub, tier = start_tier(testbed, server_count)
    first = export_files(tier, {"clip": 100_000})
    second = export_files(tier, {"clip": 1000}, seed=1)
    wait_for_segments(tier, stub, 2)
    object_keys = stub.list_keys()
    client = tier.start_send(list(first))
    assert client.wait() == 0, client.describe()
    check_downloads(tier.servers[0], first)
    wait_for_segments(tier, stub, 2)
    assert stub.list_keys() == object_keys
    check_downloads(tier.servers[0], first)

    assert remove_file(tier.servers[0], first).returncode == 0
    wait_for_segments(tier, stub, 1)
    check_downloads(tier.servers[0], second)
    [removed_key] = set(object_keys) - set(stub.list_keys())
    tier.send_files(list(first))
    wait_for_segments(tier, stub, 2)
    check_downloads(tier.servers[0], first)
    # A late DELETE could still reach that key.
    assert removed_key not in stub.list_keys()
    assert sorted(upload["generation"] for upload in list_uploads(tier.servers[0])) == [1, 2]


def test_a_forgotten_name_keeps_its_order_and_its_removal(testbed):
    stub, tier = start_tier(testbed, 1)
    server = tier.servers[0]
    kept_files = export_files(tier, {"kept": 10}, seed=9)
    kept_keys = stub.list_keys()
    for seed in range(3):
        export_files(tier, {"report": 10}, seed)
    highest_sequence = max(upload["completion_sequence"] for upload in list_uploads(server))
    objects = {key: stub.objects[key] for key in stub.list_keys()}
    result = server.run_admin("erase", "--truck", "truck-1", "--prefix", "report", "--yes")
    assert result.returncode == 0, result.stderr
    wait_for_segments(tier, stub, 1)
    wait_until(lambda: not any(b"report" in decompress_segment(stored.content)
                               for key, stored in dict(stub.objects).items()
                               if "/segments/" in key), "the end of the name")
    stub.objects.update(objects)  # As an outdated copy of the archive has them.
    assert server.run_admin("archive verify").returncode == 0
    assert stub.list_keys() == kept_keys
    check_downloads(server, kept_files)
    export_files(tier, {"report": 10}, seed=5)
    assert list_uploads(server)[-1]["completion_sequence"] > highest_sequence


def test_a_root_after_a_move_has_a_key_that_the_former_archive_cannot_have(testbed):
    stub, tier = start_tier(testbed, 1)
    files = export_files(tier, {"first": 1000})
    wait_for_segments(tier, stub, 1)
    copy = S3Stub(testbed)
    copy.objects.update(dict(stub.objects))
    # The former archive gets a further root, which the moved disk does not know.
    with use_other_hosts(testbed, tier):
        export_files(tier, {"other": 1000}, seed=1)
        wait_for_segments(tier, stub, 2)
    former_roots = set(list_keys(stub, "/roots/")) - set(list_keys(copy, "/roots/"))
    tier.restart_with_config(make_config(copy, SETTINGS))
    wait_until(lambda: tier.servers[0].run_admin("archive move").returncode == 0, "the move")
    files |= export_files(tier, {"later": 1000}, seed=2)
    wait_for_segments(tier, copy, 2)
    assert former_roots and not former_roots & set(list_keys(copy, "/roots/"))
    copy.objects.update({key: stub.objects[key] for key in list_keys(stub, "/catalog/")})
    restart_servers(tier)
    check_downloads(tier.servers[0], files)


@each_server_count
def test_uploads_continue_and_no_answer_is_wrong_while_segments_are_unreadable(testbed,
                                                                               server_count):
    stub, tier = start_tier(testbed, server_count)
    for seed in range(3):
        export_files(tier, {"clip": 1000, "old": 10}, seed)
    wait_for_segments(tier, stub, 6)
    fail_requests(stub, ".haul/catalog/")
    tier.kill()
    tier.start()
    files = write_files(testbed, {"clip": 1000}, seed=9)
    tier.send_files(list(files))
    check_downloads(tier.servers[0], files)
    assert run_get(tier.servers[0], "old").returncode == 75
    assert tier.servers[0].run_admin("list").returncode == 75
    stub.intercept_request = lambda request: None
    wait_for_segments(tier, stub, 7)
    check_downloads(tier.servers[0], files)


@each_server_count
def test_old_disks_return_no_erased_file(testbed, server_count):
    stub, tier = start_tier(testbed, server_count, 'catalog_delay = "1000d"')
    removed_files = export_files(tier, {"removed": 1000})
    tier.config_path.write_text(make_config(stub, SETTINGS))
    with use_other_hosts(testbed, tier):
        assert remove_file(tier.servers[0], removed_files).returncode == 0
        files = export_files(tier, {"later": 1000})
        wait_for_segments(tier, stub, 1)
    tier.start()
    wait_for_archive_check(tier)
    assert run_get(tier.servers[0], "removed").returncode == 3
    check_downloads(tier.servers[0], files)
    wait_for_segments(tier, stub, 1)
    assert tier.sum_metric("archive_lost_uploads") == 0


def test_an_undelivered_event_outlives_its_first_manifest(testbed):
    stub, webhook = S3Stub(testbed), WebhookReceiver(testbed)
    webhook.status_code = 503
    tier = IngestTier(testbed, make_config(stub, SETTINGS, webhook))
    export_files(tier, {"clip": 1000})
    first_keys = set(list_keys(stub, "/s/"))
    wait_until(lambda: not first_keys & set(list_keys(stub, "/s/")), "a checkpoint")
    start_on_empty_disks(tier)
    webhook.status_code = 204
    wait_for_segments(tier, stub, 1)
    assert {event["name"] for event in webhook.accepted_events} == {"clip"}


def test_a_lost_segment_fails_verification_until_its_loss_is_accepted(testbed):
    stub, tier = start_tier(testbed, 3)
    # An agent reserves no name, so the catalog changes only once.
    files = write_files(testbed, {"clip": 1000})
    save_through_agent(tier, files)
    wait_for_segments(tier, stub, 1)
    server = tier.servers[0]
    assert server.run_admin("archive verify").returncode == 0
    [key] = list_keys(stub, "/segments/")
    content = stub.objects[key].content
    stub.objects[key].content = bytes(len(content) // 2) + content[len(content) // 2:]
    restart_servers(tier)
    check_downloads(server, files)

    del stub.objects[key]
    tier.kill()
    tier.start()
    result = server.run_admin("archive verify")
    assert result.returncode == 1 and key in result.stdout + result.stderr, result
    assert run_get(server, "clip").returncode == 75
    assert server.run_admin("archive verify", "--accept-loss").returncode == 0
    assert server.run_admin("archive verify").returncode == 0
    check_downloads(server, export_files(tier, {"clip": 1000}))


def test_verification_and_the_scrub_find_a_lost_object_of_a_segment(testbed):
    stub, tier = start_tier(testbed, 3)
    export_files(tier, {"first": 1000, "second": 1000})
    wait_for_segments(tier, stub, 2)
    first_key, second_key = stub.list_keys()
    del stub.objects[first_key]
    result = tier.servers[0].run_admin("archive verify")
    assert result.returncode == 1 and first_key in result.stdout + result.stderr, result
    tier.wait_for_metric("archive_lost_uploads", 3)
    del stub.objects[second_key]
    tier.restart_with_config(make_config(stub, SETTINGS + '\nscrub_interval = "1s"'))
    tier.wait_for_metric("archive_lost_uploads", 6)


def test_a_copy_without_checkpoints_can_be_rebuilt_after_its_verification(testbed):
    stub, tier = start_tier(testbed, 1)
    files = export_files(tier, {"clip": 1000})
    wait_for_segments(tier, stub, 1)
    copy = S3Stub(testbed)
    copy.objects.update({key: content for key, content in dict(stub.objects).items()
                         if "/t/" not in key})
    tier.restart_with_config(make_config(copy, 'catalog_delay = "1000d"'))
    for command in ("move", "verify"):
        wait_until(lambda: tier.servers[0].run_admin(f"archive {command}").returncode == 0, command)
    start_on_empty_disks(tier)
    wait_for_archive_check(tier)
    check_downloads(tier.servers[0], files)


def find_traces(tier, target, files):
    """Returns the files of the archive and the servers with a name or a hash of `files`."""
    patterns = [pattern for path, sha256 in files.items()
                for pattern in (path.name.encode(), sha256.encode(), bytes.fromhex(sha256))]
    traces = []
    for directory in [target.directory, *(server.data_directory for server in tier.servers)]:
        # os.walk() tolerates a directory that a server deletes meanwhile.
        for file in [directory / parent / name
                     for parent, _, names in os.walk(directory) for name in names]:
            try:
                content = file.read_bytes() if file.name != "access.log" else b""
            except (FileNotFoundError, IsADirectoryError):
                continue
            if file.parent.name == "segments":
                content = decompress_segment(content)
            traces += [file for pattern in patterns if pattern in content]
    return traces


def erase_files(tier, files):
    for path in files:
        result = tier.servers[0].run_admin("erase", "--truck", "truck-1", "--prefix", path.name,
                                           "--yes")
        assert result.returncode == 0, result.stderr


@each_server_count
@pytest.mark.parametrize("moment", ["after_eviction", "in_segment"])
def test_erasure_forgets_the_name_and_the_hash(testbed, server_count, moment):
    target = DirectoryTarget(testbed)
    tier = IngestTier(testbed, make_config(target, SETTINGS), server_count)
    kept_files = export_files(tier, {"kept": 1000}, seed=3)
    files = export_files(tier, {"driver-jane-doe.mp4": 1000})
    if moment == "in_segment":
        tier.wait_for_metric("exported_uploads", 0)
        assert any(file.parent.name == "segments" for file in find_traces(tier, target, files))
    erase_files(tier, files)
    wait_until(lambda: not find_traces(tier, target, files), "the end of every trace")
    check_downloads(tier.servers[0], kept_files)
    assert not any(read_status(server)["warnings"] for server in tier.servers)


def test_erasure_forgets_the_name_and_the_hash_without_eviction(testbed):
    target = DirectoryTarget(testbed)
    tier = IngestTier(testbed, make_config(target, SETTINGS + "\nevict = false"), 1)
    files = write_files(testbed, {"driver-jane-doe.mp4": 1000})
    tier.send_files(list(files))
    wait_until(lambda: list_uploads(tier.servers[0])[0]["export_key"], "the export")
    erase_files(tier, files)
    try:
        wait_until(lambda: not find_traces(tier, target, files), "the end of every trace")
    except TimeoutError:
        pytest.xfail("journal/bugs/erasure_keeps_names.md")
    pytest.fail("the bug is fixed: close journal/bugs/erasure_keeps_names.md")


def list_names(server, *arguments):
    result = server.run_admin("list", "--json", *arguments)
    assert result.returncode == 0, result.stderr
    return sorted(json.loads(line)["name"] for line in result.stdout.splitlines())


def test_times_select_the_same_versions_in_segments(testbed):
    stub, tier = start_tier(testbed, 3, 'catalog_delay = "1000d"')
    files = write_files(testbed, {f"hour-{hour}": 10 for hour in range(6)})
    for hour, path in enumerate(files):
        os.utime(path, (START_SECONDS, START_SECONDS + hour * 3600))
    tier.send_files(list(files))
    queries = {("--since", START_SECONDS + 3600, "--until", START_SECONDS + 9000): [1, 2],
               ("--since", START_SECONDS + 60, "--until", START_SECONDS + 120): [],
               ("--truck", "truck-1", "--since", START_SECONDS + 5 * 3600): [5],
               ("--completed-since", "2020-01-01", "--until", START_SECONDS + 1): [0],
               ("--completed-since", "2100-01-01"): []}
    for is_cataloged in (False, True):
        if is_cataloged:
            tier.restart_with_config(make_config(stub, SETTINGS))
            wait_for_segments(tier, stub, 6)
        for arguments, hours in queries.items():
            assert list_names(tier.servers[0], *arguments) == [f"hour-{hour}" for hour in hours]
    restart_servers(tier)
    fail_requests(stub, ".haul/catalog/")
    assert list_names(tier.servers[1], "--since", START_SECONDS + 10**6) == []


@each_server_count
def test_a_cursor_lists_each_completion_once(testbed, server_count):
    stub, tier = start_tier(testbed, server_count)
    arguments = ["--cursor-file", testbed.make_path("cursor")]
    first_files = export_files(tier, {"first": 10, "second": 10})
    assert list_names(tier.servers[0], *arguments) == ["first", "second"]
    export_files(tier, {"third": 10})
    wait_for_segments(tier, stub, 3)
    assert list_names(tier.servers[-1], *arguments) == ["third"]
    tier.send_files(list(first_files)[:1])
    assert list_names(tier.servers[0], *arguments) == ["first"]
    wait_for_segments(tier, stub, 3)
    start_on_empty_disks(tier)
    wait_for_archive_check(tier)
    assert list_names(tier.servers[0], *arguments) == []
    result = tier.servers[0].run_admin("list", *arguments, "--prefix", "f")
    assert result.returncode == 2 and "its own cursor file" in result.stderr, result
    arguments[1].write_text("other content\n")
    assert tier.servers[0].run_admin("list", *arguments).returncode == 2


def test_a_cursor_misses_nothing_while_servers_are_down_in_turn(testbed):
    tier = IngestTier(testbed, "", 3)
    arguments = ["--cursor-file", testbed.make_path("cursor")]
    for index, server in enumerate(tier.servers):
        server.process.kill()
        tier.send_files(list(write_files(testbed, {f"file-{index}": 10})))
        assert list_names(tier.servers[index - 1], *arguments) == [f"file-{index}"]
        shutil.rmtree(server.data_directory)
        server.start()
        wait_for_archive_check(tier)
        assert list_names(server, *arguments) == []


@pytest.mark.parametrize("is_previous_agent", [False, True])
def test_restored_agent_keeps_a_cataloged_version_while_the_archive_is_down(
        testbed, is_previous_agent):
    agent_binary = get_previous_binary() if is_previous_agent else testbed.binary
    stub, tier = start_tier(testbed, 3)
    route = Route(testbed, tier.servers[0], ["--network", "udp", "--server", tier.addresses[0]])
    agent = Agent(route, 'link.lo.rate_limit = "1MB"')

    def start_agent(*arguments):
        server_binary, testbed.binary = testbed.binary, agent_binary
        process = agent.start(*arguments)
        testbed.binary = server_binary
        return process

    path = agent.add_file("clip", 20 << 20)
    inode_path = testbed.make_path("inode")
    os.link(path, inode_path)
    start_agent()
    wait_until(lambda: any(entry["committed_offset"] for entry in agent.list_versions()),
               "a commit")
    assert agent.process.stop() == 0
    backup = shutil.copytree(agent.state_directory, testbed.make_path("backup"),
                             ignore=shutil.ignore_patterns("*.sock"))
    agent.config_path.write_text("")
    assert start_agent("--once").wait() == 0
    wait_for_segments(tier, stub, 1)

    fail_requests(stub)
    tier.kill()
    tier.start()
    shutil.rmtree(agent.state_directory)
    backup.rename(agent.state_directory)
    os.truncate(inode_path, 19 << 20)
    os.utime(inode_path, (START_SECONDS, START_SECONDS))
    hashes = [agent.hashes["clip"], hashlib.sha256(inode_path.read_bytes()).hexdigest()]
    inode_path.rename(path)
    agent.add_file("new", 1000)
    assert start_agent("--once").wait() == 0, agent.process.describe()
    agent.wait_for_log("needs a new upload id")
    stub.intercept_request = lambda request: None
    wait_for_archive_check(tier)
    assert agent.list_complete_hashes() == sorted([*hashes, agent.hashes["new"]])
    assert tier.servers[0].fetch_sha256("clip") == hashes[1]
