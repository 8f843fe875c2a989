"""What the first start after an upgrade, and a restart with a slow archive, wait for."""

import contextlib
import time

import pytest

from harness.agents import save_through_agent
from harness.export_checks import (check_downloads, export_files, make_config, wait_for_eviction,
                                   write_files)
from harness.fault_cluster import FAKETIME_LIBRARY
from harness.ingest_tier import IngestTier, list_uploads
from harness.releases import get_previous_binary
from harness.s3_stub import S3Stub, make_error
from test_archive import remove_file, run_get
from test_archive_identity import (export_from_agent, find_restart_evidence,
                                   use_other_hosts, wait_for_archive_check)

OLD_MANIFEST_COUNT = 3000


def list_manifest_keys(stub):
    return sorted(key for key in list(stub.objects) if key.startswith(".haul/index/"))


def backdate_key(key, milliseconds):
    prefix, _, _, name = key.rsplit("/", 3)
    number, sha256 = int(name.split("-")[0]) - milliseconds, name.split("-")[1]
    return f"{prefix}/{number // 10**8:06}/{number // 10**5 % 1000:03}/{number:014}-{sha256}"


def start_previous_release(testbed, stub, server_count):
    """Returns the tier, after an agent's upload, and the keys of many old manifests."""
    testbed.binary = get_previous_binary()
    tier = IngestTier(testbed, make_config(stub), server_count)
    save_through_agent(tier, write_files(testbed, {"first": 1000}))
    tier.wait_for_metric("exported_uploads", server_count)
    tier.wait_for_metric("stored_bytes", 0)
    key = list_manifest_keys(stub)[0]
    old_keys = {backdate_key(key, 3_600_000 + 100 * index) for index in range(OLD_MANIFEST_COUNT)}
    stub.objects.update(dict.fromkeys(old_keys, stub.objects[key]))
    # Each server stores its last manifest key at the end of this start's check.
    tier.restart_with_config(make_config(stub))
    export_files(tier, {"second": 1000})
    return tier, old_keys


def refuse_keys(stub, keys):
    stub.intercept_request = lambda request: (
        make_error(503, "SlowDown") if request.key in keys else None)


@pytest.mark.parametrize("server_count, reboots", [(1, False), (1, True), (3, False)])
def test_no_upload_waits_for_the_old_manifests_after_an_upgrade(testbed, server_count, reboots):
    new_binary, stub = testbed.binary, S3Stub(testbed)
    tier, old_keys = start_previous_release(testbed, stub, server_count)
    evidence_paths = [find_restart_evidence(server.process.pid) for server in tier.servers]
    assert [server.process.stop() for server in tier.servers] == [0] * server_count
    for path in evidence_paths if reboots else []:
        path.unlink()
    refuse_keys(stub, old_keys)
    testbed.binary = new_binary
    tier.start()
    files = write_files(testbed, {"new": 1000})
    tier.send_files(list(files))
    tier.wait_for_metric("stored_bytes", 0)
    check_downloads(tier.servers[0], files)
    if server_count > 1:
        # A record that names an old manifest does not prove that the disk has all its entries.
        assert run_get(tier.servers[0], "absent").returncode == 75
        refuse_keys(stub, set())
    wait_for_archive_check(tier)
    wait_for_eviction(tier)


@pytest.mark.parametrize("reboots", [True, False])
def test_old_disks_of_the_previous_release_take_uploads_and_find_hidden_manifests(testbed, reboots):
    new_binary, stub = testbed.binary, S3Stub(testbed)
    tier, old_keys = start_previous_release(testbed, stub, 3)
    files = export_files(tier, {"removed": 1000})
    with use_other_hosts(testbed, tier):
        earlier_keys = set(list_manifest_keys(stub))
        assert remove_file(tier.servers[0], files).returncode == 0
        export_files(tier, {"sent": 1000})
        export_from_agent(tier, "from_agent")
        assert remove_file(tier.servers[0], export_files(tier, {"resent": 1000})).returncode == 0
        evidence_paths = [find_restart_evidence(server.process.pid) for server in tier.servers]
    for path in evidence_paths if reboots else []:
        path.unlink()
    # As if the writer's clock had been slow.
    for key in set(list_manifest_keys(stub)) - earlier_keys:
        stub.objects[backdate_key(key, 1_800_000)] = stub.objects.pop(key)
        old_keys.add(backdate_key(key, 1_800_000))
    refuse_keys(stub, old_keys)
    testbed.binary = new_binary
    for name in ("new", "after_restart"):
        tier.restart_with_config(make_config(stub))
        save_through_agent(tier, write_files(testbed, {name: 1000}))
        tier.wait_for_metric("stored_bytes", 0)
        assert run_get(tier.servers[0], "removed").returncode == 75
    later_files = {**write_files(testbed, {"sent": 1000, "from_agent": 1000}, seed=5),
                   **write_files(testbed, {"resent": 1000})}
    tier.send_files(list(later_files))
    check_downloads(tier.servers[0], later_files)
    refuse_keys(stub, set())
    wait_for_archive_check(tier)
    check_downloads(tier.servers[0], later_files)
    assert run_get(tier.servers[0], "removed").returncode == 3
    refuse_keys(stub, old_keys)
    tier.restart_with_config(make_config(stub))
    wait_for_archive_check(tier)


@contextlib.contextmanager
def freeze_date(unix_seconds):
    """Applies to the processes that start meanwhile. With None, they have the real date."""
    with pytest.MonkeyPatch.context() as patch:
        if unix_seconds is not None:
            for name, value in {
                    "LD_PRELOAD": FAKETIME_LIBRARY, "TZ": "UTC", "NO_FAKE_STAT": "1",
                    "FAKETIME": time.strftime("%F %T", time.gmtime(unix_seconds)),
                    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                    "FAKETIME_FORCE_MONOTONIC_FIX": "0"}.items():
                patch.setenv(name, str(value))
        yield


@pytest.mark.parametrize("interval_s", [None, -2, 0, 2])
@pytest.mark.parametrize("server_count", [1, 3])
def test_an_ordinal_that_the_previous_release_has_reused_keeps_its_file(testbed, server_count,
                                                                        interval_s):
    """`interval_s` separates the dates of the two completions; None leaves it to the machine."""
    new_binary, stub = testbed.binary, S3Stub(testbed)
    testbed.binary = get_previous_binary()
    tier = IngestTier(testbed, make_config(stub), server_count)
    export_from_agent(tier, "clip")
    now = time.time()
    dates = (None, None) if interval_s is None else (now + 3, now + 3 + interval_s)
    with freeze_date(dates[0]), use_other_hosts(testbed, tier):
        files = export_files(tier, {"clip": 1000}, seed=5)
        assert remove_file(tier.servers[0], files).returncode == 0
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    with freeze_date(dates[1]):
        tier.start()
    tier.send_files(files)
    assert [server.process.stop() for server in tier.servers] == [0] * server_count
    stub.intercept_request = lambda request: None
    testbed.binary = new_binary
    tier.start()
    wait_for_archive_check(tier)
    tier.wait_for_metric("stored_bytes", 0)
    check_downloads(tier.servers[0], files)
    tier.restart_with_config(make_config(stub, "rebuild_index = true"))
    wait_for_archive_check(tier)
    check_downloads(tier.servers[0], files)


@pytest.mark.parametrize("server_count", [1, 3])
def test_a_removal_by_the_previous_release_covers_the_completion_that_it_archived(testbed,
                                                                                  server_count):
    new_binary, stub = testbed.binary, S3Stub(testbed)
    testbed.binary = get_previous_binary()
    tier = IngestTier(testbed, make_config(stub), server_count)
    export_from_agent(tier, "clip")
    files = export_files(tier, {"clip": 1000}, seed=5)
    with use_other_hosts(testbed, tier):
        assert remove_file(tier.servers[0], files).returncode == 0
    testbed.binary = new_binary
    tier.start()
    wait_for_archive_check(tier)
    assert len(list_uploads(tier.servers[0])) == 1


@pytest.mark.parametrize("server_count", [1, 3])
def test_an_agent_uploads_while_restarted_servers_wait_for_a_slow_archive(testbed, server_count):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), server_count)
    save_through_agent(tier, write_files(testbed, {"first": 1000}))
    tier.wait_for_metric("exported_uploads", server_count)
    tier.kill()
    stub.get_delay_s = lambda request: 3600
    for server in tier.servers:
        server.start()
    files = write_files(testbed, {"later": 1000})
    save_through_agent(tier, files)
    check_downloads(tier.servers[0], files)
    assert run_get(tier.servers[0], "absent").returncode == 75
