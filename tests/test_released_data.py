"""Everything that a release stored, opened by this build; see harness/released_data.py."""

import hashlib
import json
import random
import shutil
import signal
import time

import pytest

from harness import wait_until
from harness.files import compute_sha256
from harness.ingest_tier import list_uploads, read_status
from harness.released_data import (DEPLOYMENTS, PARTIAL_FILE_SIZE, REMOVED_FILE_SIZE, REMOVED_NAMES,
                                   SPOOLED_SIZES, SampleTier, write_source_file)
from harness.releases import extract_archive

# Their samples have every deployment, an agent's state and the answers after an export.
RELEASES = ("0.1.1", "0.2.0", "0.2.1", "0.3.0")
SAMPLES = [("0.1.0", "servers-1"), ("0.1.0", "servers-3"),
           *((release, deployment) for release in RELEASES for deployment in DEPLOYMENTS)]
# The samples' prefixes are old enough to be exported at once otherwise.
EXPORT_SETTINGS = 'partial_idle_time = "3650d"'
WRITING_SYSTEM_CALLS = ("pwrite64", "fdatasync", "fsync", "/^rename", "/^unlink")


def extract_sample(testbed, release, deployment):
    """Returns the tier, not yet started, and the release's answers."""
    sample = extract_archive(testbed, release, deployment) / deployment
    return SampleTier(testbed, sample), json.loads((sample / "expected.json").read_text())


def check_rows(actual_rows, expected_rows):
    """Ignores the order, and the fields that the release did not have."""
    fields = sorted({field for row in expected_rows for field in row})

    def normalize_rows(rows):
        return sorted(({field: row[field] for field in fields if field in row} for row in rows),
                      key=repr)
    assert normalize_rows(actual_rows) == normalize_rows(expected_rows)


def check_downloads(tier, uploads):
    for upload in uploads:
        content = write_source_file(tier.testbed, upload["name"], upload["size"]).read_bytes()
        expected_sha256 = hashlib.sha256(content[:upload["committed_offset"]]).hexdigest()
        # An agent's version has no hash before its Seal.
        selector = (["--sha256", upload["sha256"]] if upload["sha256"]
                    else ["--upload-id", upload["upload_id"]])
        for server in tier.servers:
            assert server.fetch_sha256(upload["name"], "--partial", *selector) == expected_sha256


def check_answers(tier, expected):
    """Precondition: the servers have no export target."""
    for server, stored_bytes in zip(tier.servers, expected["stored_bytes"]):
        check_rows(list_uploads(server), expected["uploads"])
        assert read_status(server)["metrics"]["stored_bytes"] == stored_bytes
        for name in REMOVED_NAMES:
            assert server.run_admin("get", "--partial", "--truck", "truck-1", name).returncode == 3
        assert server.fetch_sha256("complete") == compute_sha256(
            write_source_file(tier.testbed, "complete", 100))
    check_downloads(tier, [row for row in expected["uploads"] if "evicted" not in row["name"]])
    # Each replica has answered from its own disk.
    assert tier.sum_metric("checksum_failures_total") + tier.sum_metric("disk_errors_total") == 0
    assert len(tier.servers) == 1 or tier.sum_metric("cluster_repaired_bytes_total") == 0


def hash_objects(tier):
    return {key: tier.target.fetch_sha256(key) for key in tier.target.list_keys()}


def check_export(tier, expected, old_objects):
    """The pending uploads get the keys and the events that the release would have given them."""
    tier.wait_for_export()
    check_rows(list_uploads(tier.servers[0]), expected["exported_uploads"])
    check_downloads(tier, expected["exported_uploads"])
    wait_until(lambda: {event["id"] for event in tier.webhook.accepted_events}
               >= expected["events"].keys(), "the release's event ids")
    check_rows({event["id"]: event for event in tier.webhook.accepted_events}.values(),
               list(expected["events"].values()))
    assert hash_objects(tier) == old_objects | {
        row["export_key"]: row["sha256"] for row in expected["exported_uploads"] if row["complete"]}


def run_until_system_call(testbed, arguments, system_call, call_number, has_started):
    """Returns whether a thread made that call, and was killed, before `has_started(process)`."""
    process = testbed.start_process("killed", [
        "strace", "--daemonize", "--follow-forks", "--output=/dev/null", f"--trace={system_call}",
        f"--inject={system_call}:signal=KILL:when={call_number}", testbed.binary, *arguments])
    wait_until(lambda: not process.is_running() or has_started(process), "the start or the kill")
    assert process.popen.poll() in (None, -signal.SIGKILL), process.describe()
    was_killed = not process.is_running()
    process.kill()
    return was_killed


def interrupt_server(server, system_call, call_number):
    return run_until_system_call(server.testbed, ["serve", *server.arguments], system_call,
                                 call_number, lambda child: child.is_listening(server.admin_port))


@pytest.mark.parametrize(("release", "deployment"), SAMPLES)
def test_gives_the_same_answers_and_continues_every_upload(testbed, release, deployment):
    tier, expected = extract_sample(testbed, release, deployment)
    tier.start()
    check_answers(tier, expected)
    tier.restart(EXPORT_SETTINGS)
    check_downloads(tier, expected["uploads"])

    tier.send_files([write_source_file(testbed, name, PARTIAL_FILE_SIZE)
                     for name in ("prefix", "exported-prefix", "evicted-prefix")]
                    + [write_source_file(testbed, name, REMOVED_FILE_SIZE)
                       for name in REMOVED_NAMES]
                    + [older_path := write_source_file(testbed, "complete", 4097)])
    tier.wait_for_export()
    assert tier.servers[0].fetch_sha256("complete") == compute_sha256(older_path)
    uploads = list_uploads(tier.servers[0])
    assert len(uploads) == len(expected["uploads"]) + len(REMOVED_NAMES)
    generations = {upload["name"]: upload["generation"] for upload in uploads}
    assert [generations[name] for name in ("prefix", *REMOVED_NAMES)] == [1, 2, 2]
    assert {upload["name"] for upload in uploads if not upload["complete"]} <= {"agent-prefix"}
    check_downloads(tier, uploads)


@pytest.mark.parametrize("deployment", DEPLOYMENTS)
@pytest.mark.parametrize("release", RELEASES)
def test_keeps_the_export_keys_and_event_ids(testbed, release, deployment):
    tier, expected = extract_sample(testbed, release, deployment)
    old_objects = hash_objects(tier)
    tier.write_config(EXPORT_SETTINGS)
    tier.start()
    check_export(tier, expected, old_objects)
    assert len(tier.servers) == 1 or tier.sum_metric("cluster_repaired_bytes_total") == 0


@pytest.mark.parametrize("deployment", DEPLOYMENTS)
@pytest.mark.parametrize("release", RELEASES)
def test_rebuilds_the_same_index_from_the_archive(testbed, release, deployment):
    tier, expected = extract_sample(testbed, release, deployment)
    tier.rebuild_index()
    check_rows(list_uploads(tier.servers[0]), expected["rebuilt_uploads"])
    check_downloads(tier, expected["rebuilt_uploads"])


@pytest.mark.parametrize("system_call", WRITING_SYSTEM_CALLS)
@pytest.mark.parametrize("release", ["0.1.0", *RELEASES])
def test_the_migration_of_a_store_survives_a_kill_at_each_write(testbed, release, system_call):
    tier, expected = extract_sample(testbed, release, "servers-1")
    server = tier.servers[0]
    original_directory = shutil.copytree(server.data_directory, testbed.make_path("original"))
    call_number = 1
    while interrupt_server(server, system_call, call_number):
        tier.start()
        check_answers(tier, expected)
        tier.kill()
        shutil.rmtree(server.data_directory)
        shutil.copytree(original_directory, server.data_directory)
        call_number += 1
    # Only the migration from format 1 renames and deletes files.
    assert call_number > 1 or (release >= "0.2" and system_call.startswith("/"))


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("deployment", DEPLOYMENTS)
@pytest.mark.parametrize("release", RELEASES)
def test_the_upgrade_survives_repeated_kills_at_random_points(testbed, release, deployment, seed):
    tier, expected = extract_sample(testbed, release, deployment)
    old_objects = hash_objects(tier)
    tier.write_config(EXPORT_SETTINGS)
    generator = random.Random(seed)
    for server in generator.choices(tier.servers, k=4 * len(tier.servers)):
        interrupt_server(server, generator.choice(WRITING_SYSTEM_CALLS), generator.randint(1, 4))
    # These reach the steps that need peers, etcd or the archive.
    for max_delay_s in (0.02, 0.05, 0.2, 0.5, 1.5):
        for server in generator.sample(tier.servers, len(tier.servers)):
            server.start()
        time.sleep(generator.uniform(0, max_delay_s))
        tier.kill()
    tier.start()
    check_export(tier, expected, old_objects)


@pytest.mark.parametrize(("deployment", "system_call"), [
    ("etcd", None), ("servers-1", "/^f(data)?sync"), ("servers-3", "/^(rename|pwrite64)")])
@pytest.mark.parametrize("release", RELEASES)
def test_an_agent_continues_from_its_state_and_spool(testbed, release, deployment, system_call):
    tier, expected = extract_sample(testbed, release, deployment)
    tier.start()
    agent = tier.create_agent()
    for call_number in range(1, 4) if system_call else ():
        run_until_system_call(
            testbed, ["agent", *agent.route.client_arguments, "--spool-dir", agent.spool,
                      "--state-dir", agent.state_directory,
                      "--credentials", testbed.get_credentials("truck")],
            system_call, call_number, lambda process: "watches" in process.read_stderr())
    agent.start()
    assert agent.run_control()["paused"]
    assert agent.list_files() == SPOOLED_SIZES.keys()
    agent.run_control("resume")
    agent.wait_until_empty()

    uploads = [row for row in list_uploads(tier.servers[0]) if row["name"] in SPOOLED_SIZES]
    check_downloads(tier, uploads)
    old_offsets = [(row["name"], row["committed_offset"]) for row in expected["uploads"]
                   if row["name"] in SPOOLED_SIZES]
    offsets = sorted((row["name"], row["committed_offset"]) for row in uploads)
    missing_bytes = sum(SPOOLED_SIZES.values())
    if release == "0.1.1":  # The saved file and the prefix keep their versions.
        assert offsets == [*SPOOLED_SIZES.items()]
        missing_bytes -= sum(offset for _, offset in old_offsets)
    else:  # Its records name inodes, which the extraction changed. See test_upgrade.py.
        assert offsets == sorted([*SPOOLED_SIZES.items(), *old_offsets])
    tier.wait_for_metric("committed_bytes_total", len(tier.servers) * missing_bytes)
