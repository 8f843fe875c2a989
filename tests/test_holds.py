"""`haul hold`: nothing that a case holds is deleted."""

import json
import os
import shutil
import subprocess
import threading

import pytest

from harness import wait_until
from harness.admin_api import call_api, send_request
from harness.erasure import list_names, run_erase
from harness.export_checks import (
    check_downloads, export_files, make_config, wait_for_eviction, write_files)
from harness.export_targets import DirectoryTarget
from harness.ingest_tier import IngestTier, list_uploads
from harness.policy import (
    add_hold, delay_next_manifest, list_holds, rebuild_from_archive, remove_upload)
from harness.s3_proxy import S3Proxy
from test_archive_identity import wait_for_archive_check
from test_catalog import SETTINGS, START_SECONDS, start_tier

DAY_S = 86_400


@pytest.mark.parametrize("server_count", [1, 3])
def test_hold_refuses_remove_and_erase_until_its_release(testbed, server_count):
    tier = IngestTier(testbed, "", server_count)
    server, other = tier.servers[0], tier.servers[-1]
    tier.send_files(list(write_files(testbed, {"crash-1": 10, "plain": 20})))
    assert add_hold(server, "Köln/7", "--prefix", "crash")["version_count"] == 1
    add_hold(server, "second", "--prefix", "crash-2")
    tier.send_files(list(write_files(testbed, {"crash-2": 30})))
    tier.kill()
    tier.start()
    first, second, _ = list_uploads(other)
    for options in [(), ("--keep-exported",)]:
        result = remove_upload(other, second, *options)
        assert result.returncode == 1 and 'case "Köln/7" and case "second"' in result.stderr
    lines, summary = run_erase(other, "--truck", "truck-1", "--dry-run")
    assert [line.get("cases") for line in lines] == [["Köln/7"], ["Köln/7", "second"], None]
    assert (summary["held_count"], summary["version_count"]) == (2, 1)
    lines, summary = run_erase(other, "--truck", "truck-1", "--yes", expected_exit_code=1)
    assert [line["event"] for line in lines] == ["held", "held", "erased"]
    assert "Köln/7" in lines[0]["error"] and lines[1]["cases"] == ["Köln/7", "second"]
    assert [summary[f"{name}_count"] for name in ("held", "failure", "version")] == [2, 0, 1]
    error = other.run_admin("erase", "--truck", "truck-1", "--yes").stderr
    assert "2 held versions stay until `haul hold release`" in error and "again" not in error

    assert [hold["prefix"] for hold in list_holds(other, "--case", "second")] == ["crash-2"]
    assert other.run_admin("hold release", "--case", "Köln/7").returncode == 0
    assert server.run_admin("hold release", "--case", "Köln/7").returncode == 3
    assert [hold["case"] for hold in list_holds(server)] == ["second"]
    assert [remove_upload(server, upload).returncode for upload in (first, second)] == [0, 1]
    entries = map(json.loads, (other.data_directory / "access.log").read_text().splitlines())
    assert any(entry.get("method") == "DELETE" and entry["path"] == "/v1/holds" and entry["name"]
               and "case=K" in entry["query"] for entry in entries)


def test_time_range_covers_a_recording_whose_start_is_unknown(testbed):
    tier = IngestTier(testbed, "")
    files = write_files(testbed, {"before": 10, "inside": 20, "unknown-start": 30})
    for day, path in enumerate(files):
        os.utime(path, (1_700_000_000 + day * DAY_S,) * 2)
    # A birth time counts as the start after 45 s of writing, and a date may be 60 s ahead.
    [later_path] = write_files(testbed, {"known-later-start": 40})
    os.utime(later_path, (later_path.stat().st_mtime + 50,) * 2)
    tier.send_files([*files, later_path])
    add_hold(tier.servers[0], "range", "--since", 1_700_000_000 + DAY_S - 60,
             "--until", 1_700_000_000 + DAY_S + 60)
    subprocess.run([testbed.binary, "send", "-", "--name", "later-stream", "--network", "udp",
                    "--server", tier.addresses[0], "--credentials",
                    testbed.get_credentials("truck", "truck-1")], input=b"later", check=True)
    lines, _ = run_erase(tier.servers[0], "--truck", "truck-1", "--dry-run")
    held = [("truck-1", line["name"]) for line in lines if line["event"] == "held"]
    run_erase(tier.servers[0], "--truck", "truck-1", "--yes", expected_exit_code=1)
    assert list_names(tier.servers[0]) == held
    assert [name for _, name in held] == ["inside", "later-stream", "unknown-start"]


def test_prefix_covers_the_names_that_start_with_a_dot_or_a_slash(testbed):
    tier = IngestTier(testbed, "")
    held_names = ["./video/a", "/video/b", "video/c"]
    for name in [*held_names, "./audio/d"]:
        subprocess.run([testbed.binary, "send", "-", "--name", name, "--network", "udp",
                        "--server", tier.addresses[0], "--credentials",
                        testbed.get_credentials("truck", "truck-1")], input=b"clip", check=True)
    assert add_hold(tier.servers[0], "case", "--prefix", "video/")["version_count"] == 3
    run_erase(tier.servers[0], "--truck", "truck-1", "--yes", expected_exit_code=1)
    assert [name for _, name in list_names(tier.servers[0])] == held_names


@pytest.mark.parametrize("is_cataloged", [False, True])
def test_version_stays_held_when_it_is_sent_again_with_an_earlier_time(testbed, is_cataloged):
    _, tier = start_tier(testbed, 3, SETTINGS if is_cataloged else "")
    server = tier.servers[0]
    held_path, untimed_path, early_path = write_files(testbed, {"a": 10, "b": 20, "c": 30})

    def send_with_times(*unix_seconds):
        for path, modification_seconds in zip([held_path, untimed_path, early_path], unix_seconds):
            os.utime(path, (modification_seconds,) * 2)
        tier.send_files([held_path, untimed_path, early_path])
        if is_cataloged:
            tier.wait_for_metric("cataloged_uploads", 3 * len(tier.servers))
            tier.wait_for_metric("exported_uploads", 0)

    earlier_seconds = START_SECONDS - DAY_S
    send_with_times(START_SECONDS, 0, earlier_seconds)
    assert add_hold(server, "range", "--since", START_SECONDS - 60)["version_count"] == 2
    send_with_times(earlier_seconds, earlier_seconds, earlier_seconds)
    if is_cataloged:
        rebuild_from_archive(tier)
        wait_for_archive_check(tier)
    lines, _ = run_erase(server, "--truck", "truck-1", "--dry-run")
    assert [line.get("cases") for line in lines] == [["range"], ["range"], None]
    uploads = list_uploads(server)
    assert len({upload["modification_time"] for upload in uploads}) == 1
    assert [remove_upload(server, upload).returncode for upload in uploads] == [1, 1, 0]


def test_date_in_until_includes_its_day_and_a_dry_run_sees_any_prefix(testbed):
    tier = IngestTier(testbed, "")
    server = tier.servers[0]
    add_hold(server, "day", "--since", "2020-02-29", "--until", "2020-02-29", "--prefix", "other")
    assert list_holds(server)[0]["until"] == "2020-02-29T23:59:59.999999999Z"
    assert server.run_admin("list", "--since", "2020-02-29",
                            "--until", "2020-02-29").returncode == 2
    tier.send_files(list(write_files(testbed, {"ä": 10})))
    add_hold(server, "bytes", "--prefix", os.fsdecode(b"\xc3"))
    lines, _ = run_erase(server, "--truck", "truck-1", "--dry-run")
    assert [line.get("cases") for line in lines] == [["bytes"]]


def test_api_and_bad_input(testbed):
    server = IngestTier(testbed, "").servers[0]
    assert server.run_admin("hold add", "--case", "a", "--truck", "LKW, 7", "b").returncode == 0
    assert call_api(server, "/v1/holds", {"case": "a", "truck": "b"}, "POST")["version_count"] == 0
    assert [hold["truck"] for hold in call_api(server, "/v1/holds")["holds"]] == ["LKW, 7", "b"]
    for arguments in [("--case", ""), ("--case", "a\nb"), ("--case", "x" * 129),
                      ("--case", "c", "--truck", ""), ("--case", "c", "--since", "yesterday"),
                      ("--case", "c", "--since", "2027-01-02", "--until", "2027-01-01")]:
        assert server.run_admin("hold add", "--truck", "t", *arguments).returncode == 2, arguments
    assert send_request(server, "/v1/holds", method="DELETE")[0].status == 400
    response, _ = send_request(server, "/v1/holds", {"case": "a"}, "DELETE", role="viewer")
    assert response.status == 403
    old_tag = call_api(server, "/v1/holds", {"case": "a"})["tag"]
    call_api(server, "/v1/holds", {"case": "a", "truck": "b"}, "POST")
    response, _ = send_request(server, "/v1/holds", {"case": "a", "if_tag": old_tag}, "DELETE")
    assert response.status == 503
    assert send_request(server, "/v1/holds", {"case": "a"}, "DELETE")[0].status == 400
    tag = call_api(server, "/v1/holds", {"case": "a"})["tag"]
    assert len(call_api(server, "/v1/holds", {"case": "a", "if_tag": tag}, "DELETE")["holds"]) == 2
    assert list_holds(server) == []


@pytest.mark.parametrize("remainder_count", [0, 1])
def test_large_case_is_released_in_batches(testbed, remainder_count):
    batch_size = 512
    server = IngestTier(testbed, "").servers[0]
    trucks = [f"truck-{index}" for index in range(2 * batch_size + remainder_count)]
    assert server.run_admin("hold add", "--case", "a", "--truck", *trucks).returncode == 0
    _, body = send_request(server, "/v1/holds", {"case": "a", "reserve": "true"}, "DELETE")
    tag = json.loads(body)["tag"]
    released = call_api(server, "/v1/holds", {"case": "a", "if_tag": tag}, "DELETE")["holds"]
    assert len(released) == batch_size
    result = server.run_admin("hold release", "--case", "a")
    assert result.stdout == f"released {batch_size + remainder_count} holds\n", result.stderr
    assert list_holds(server) == []


@pytest.mark.parametrize("server_count", [1, 3])
def test_holds_and_releases_survive_a_restore_and_a_rebuild(testbed, server_count):
    tier = IngestTier(testbed, make_config(DirectoryTarget(testbed)), server_count)
    server = tier.servers[0]
    files = export_files(tier, {"held": 10, "released": 20})
    add_hold(server, "old", "--prefix", "released")
    tier.kill()
    backups = [shutil.copytree(member.data_directory, testbed.make_path("backup"))
               for member in tier.servers]
    tier.start()
    add_hold(server, "new", "--prefix", "held")
    assert server.run_admin("hold release", "--case", "old").returncode == 0
    tier.kill()
    for member, backup in zip(tier.servers, backups):
        shutil.rmtree(member.data_directory)
        shutil.copytree(backup, member.data_directory)
    for start_servers in (tier.start, lambda: rebuild_from_archive(tier)):
        start_servers()
        assert [hold["case"] for hold in list_holds(server)] == ["new"]
        assert remove_upload(server, list_uploads(server)[0]).returncode == 1
        check_downloads(server, files)


def test_hold_reaches_an_archive_that_is_configured_later(testbed):
    tier = IngestTier(testbed, "")
    tier.send_files(list(write_files(testbed, {"clip": 10})))
    add_hold(tier.servers[0], "early")
    tier.restart_with_config(make_config(DirectoryTarget(testbed)))
    wait_for_eviction(tier)
    assert tier.servers[0].run_admin("archive verify").returncode == 0
    rebuild_from_archive(tier)
    assert [hold["case"] for hold in list_holds(tier.servers[0])] == ["early"]


def test_needs_the_archive_to_add_a_hold_and_to_delete_after_a_start(testbed, s3):
    proxy = S3Proxy(s3)
    tier = IngestTier(testbed, make_config(s3).replace(s3.url, proxy.url))
    server = tier.servers[0]
    export_files(tier, {"clip": 10})
    [upload] = list_uploads(server)
    proxy.is_denied = lambda method, path: True
    assert server.run_admin("hold add", "--case", "a", "--truck", "truck-1").returncode != 0
    tier.kill()
    server.start()
    assert remove_upload(server, upload, "--keep-exported").returncode == 75
    proxy.is_denied = lambda method, path: False
    wait_until(lambda: server.run_admin("list").returncode == 0, "the archive check")
    assert list_uploads(server) == [upload]


# The third manifest of a release has its content, and the fourth follows the commit of that.
@pytest.mark.parametrize("manifest_count, is_repaired, hold_count",
                         [(3, False, 1), (4, False, 0), (3, True, 1), (4, True, 1)])
def test_rebuild_keeps_what_followed_a_failed_release(testbed, s3, manifest_count, is_repaired,
                                                      hold_count):
    proxy = S3Proxy(s3)
    tier = IngestTier(testbed, make_config(s3).replace(s3.url, proxy.url), 3)
    server = tier.servers[0]
    export_files(tier, {"clip": 10})
    add_hold(server, "case")
    manifest_paths, outage_ended = [], threading.Event()

    def lose_reply(method, path):
        if method == "PUT" and "/index/" in path and not outage_ended.is_set():
            manifest_paths.append(path)
            if len(manifest_paths) == manifest_count:
                proxy.is_denied = lambda method, path: not outage_ended.is_set()
                raise ConnectionAbortedError("the reply is lost")

    proxy.before_response = lose_reply
    assert server.run_admin("hold release", "--case", "case").returncode != 0
    outage_ended.set()
    if is_repaired:
        wait_until(lambda: server.run_admin("hold add", "--case", "case", "--truck",
                                            "truck-1").returncode == 0, "the archive")
    wait_until(lambda: server.run_admin("hold list").returncode == 0, "the archive")
    holds = list_holds(server)
    assert len(holds) == hold_count
    rebuild_from_archive(tier)
    wait_until(lambda: server.run_admin("hold list").returncode == 0, "the rebuild")
    assert list_holds(server) == holds


def test_abandoned_release_removes_no_hold_that_was_added_again(testbed, s3):
    proxy = S3Proxy(s3)
    entry, other, _ = IngestTier(testbed, make_config(s3).replace(s3.url, proxy.url), 3).servers
    # More than the 512 that a server releases at a time.
    trucks = [f"truck-{index}" for index in range(520)]

    def add_holds():
        return other.run_admin("hold add", "--case", "case", "--truck", *trucks).returncode == 0

    wait_until(add_holds, "the holds")
    with delay_next_manifest(proxy) as is_delayed:
        release = testbed.start_haul("hold", "release", *entry.get_admin_arguments(),
                                     "--case", "case")
        wait_until(is_delayed.is_set, "the release's manifest")
        release.kill()
        wait_until(add_holds, "the holds")
    # Its manifests follow those of the abandoned release.
    for index in range(8):
        wait_until(lambda: entry.run_admin("hold add", "--case", f"later-{index}", "--truck",
                                           "truck-1").returncode == 0, "a later hold")
    assert sum(hold["case"] == "case" for hold in list_holds(other)) == len(trucks)


def test_hold_that_races_with_erase_protects_all_that_it_counts(testbed):
    tier = IngestTier(testbed, make_config(DirectoryTarget(testbed)), 3)
    export_files(tier, {f"clip-{index:03}": 10 for index in range(600)})
    erasure = threading.Thread(
        target=tier.servers[0].run_admin, args=["erase", "--truck", "truck-1", "--yes"])
    erasure.start()
    wait_until(lambda: len(call_api(tier.servers[1], "/v1/uploads")["uploads"]) < 600, "a deletion")
    result = add_hold(tier.servers[1], "race")
    erasure.join()
    assert len(list_uploads(tier.servers[2])) == result["version_count"]
    assert (result["version_count"] + result["earlier_removal_count"]
            + len(result["deleted_uploads"])) == 600
