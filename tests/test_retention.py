"""`haul retention`. `haul stress retention` covers long ages and wrong clocks."""

import json
import time

import pytest

from harness import wait_until
from harness.admin_api import call_api, send_request
from harness.erasure import list_names
from harness.export_checks import (
    check_downloads, check_target, export_files, make_config, write_files)
from harness.export_targets import PREFIX, DirectoryTarget, WebhookReceiver
from harness.ingest_tier import IngestTier, list_uploads
from harness.policy import (
    add_hold, delay_next_manifest, rebuild_from_archive, remove_upload, set_retention)
from harness.s3_proxy import S3Proxy

RULES = """
[[rule]]
pattern = "incident*"
max_age = "3650d"

[[rule]]
pattern = "*.mp4"
max_age = "2s"
"""
APPLY = ("--yes", "--allow-short")


def show_rules(server):
    result = server.run_admin("retention show", "--json")
    assert result.returncode == 0, result.stderr
    return [(rule["pattern"], rule["max_age"]) for rule in json.loads(result.stdout)["rules"]]


def wait_for_names(server, *names):
    wait_until(lambda: [name for _, name in list_names(server)] == list(names), f"only {names}")


def wait_for_further_passes(tier):
    pass_count = tier.sum_metric("retention_passes_total")
    wait_until(lambda: tier.sum_metric("retention_passes_total")
               >= pass_count + 3 * len(tier.servers), "further passes")


@pytest.mark.parametrize("server_count, has_archive", [(1, False), (4, True)])
def test_deletes_what_the_first_matching_rule_selects_unless_it_is_held(
        testbed, s3, server_count, has_archive):
    tier = IngestTier(testbed, make_config(s3) if has_archive else "", server_count)
    server = tier.servers[-1]
    files = write_files(testbed, {"held.mp4": 10, "incident.mp4": 20, "log": 30, "old.mp4": 40})
    tier.send_files(list(files))
    add_hold(server, "case-1", "--prefix", "held")

    def preview_rules():
        result = set_retention(server, RULES, "--dry-run", "--allow-short", "--json")
        return [json.loads(result.stdout)[name]
                for name in ("version_count", "byte_count", "held_count", "cases")]

    wait_until(lambda: preview_rules() == [1, 40, 1, ["case-1"]], "the age of both clips")
    assert show_rules(server) == [] and len(list_uploads(server)) == 4
    assert set_retention(server, RULES, *APPLY).returncode == 0
    assert show_rules(tier.servers[0]) == [("incident*", "3650d"), ("*.mp4", "2s")]
    wait_for_further_passes(tier)
    wait_for_names(server, "held.mp4", "incident.mp4", "log")
    assert server.run_admin("hold release", "--case", "case-1").returncode == 0
    wait_for_names(server, "incident.mp4", "log")
    tier.wait_for_metric("retention_deleted_bytes_total", 50)
    if has_archive:
        check_target(s3, server, {path: sha256 for path, sha256 in files.items()
                                  if path.name in ("incident.mp4", "log")})


@pytest.mark.parametrize("versioning", [None, "Enabled", "Suspended", "unreadable"])
def test_deletes_many_objects_with_few_requests(testbed, s3, versioning):
    def set_versioning(status):
        s3.client.put_bucket_versioning(Bucket="plain", VersioningConfiguration={"Status": status})

    proxy, requests = S3Proxy(s3), []
    s3.client.create_bucket(Bucket="plain")
    if versioning in ("Enabled", "Suspended"):
        set_versioning("Enabled")
    tier = IngestTier(testbed, s3.get_config(bucket="plain").replace(s3.url, proxy.url))
    kept_files = export_files(tier, {"clip-100.log": 10}, seed=1000)
    export_files(tier, {f"clip-{index:03}.mp4": 10 for index in range(400)})
    s3.client.put_object(Bucket="plain", Body=b"another version",
                         Key=PREFIX + list_uploads(tier.servers[0])[200]["export_key"])
    if versioning == "Suspended":
        set_versioning(versioning)

    def count_request(method, path):
        requests.append(method)
        return versioning == "unreadable" and "versions=" in path

    wait_until(lambda: min(upload.get("proven_age_ms", 0) for upload in call_api(
        tier.servers[0], "/v1/uploads", {"hidden": 1})["uploads"]) > 4000, "twice the max_age")
    proxy.is_denied = count_request
    assert set_retention(tier.servers[0], RULES, *APPLY).returncode == 0
    tier.wait_for_metric("retention_deleted_uploads_total", 400)
    assert versioning == "Suspended" or len(requests) < 400
    check_downloads(tier.servers[0], kept_files)
    page = s3.client.list_object_versions(Bucket="plain", Prefix=PREFIX + "truck")
    assert len(page["Versions"]) == 1 and "DeleteMarkers" not in page


def test_keeps_a_file_for_its_age_and_continues_without_the_first_replica(testbed):
    tier = IngestTier(testbed, "", 3)
    assert set_retention(tier.servers[0], RULES.replace("2s", "5s"), *APPLY).returncode == 0
    tier.servers.pop(0).process.kill()
    start_time = time.monotonic()
    for index in range(8):
        tier.send_files(list(write_files(testbed, {"clip.mp4": 10})), f"truck-{index}")
    wait_until(lambda: tier.sum_metric("retention_deleted_uploads_total") > 0, "a deletion")
    assert time.monotonic() - start_time >= 5
    wait_for_names(tier.servers[0])


def test_rules_and_holds_reach_versions_in_catalog_segments(testbed):
    target = DirectoryTarget(testbed)
    tier = IngestTier(testbed, make_config(target, 'catalog_delay = "1s"'), 3)
    server = tier.servers[0]
    files = export_files(tier, {"held.mp4": 10, "old.mp4": 20})
    tier.wait_for_metric("exported_uploads", 0)
    assert add_hold(server, "case-1", "--prefix", "held")["version_count"] == 1
    assert set_retention(server, RULES, *APPLY).returncode == 0
    wait_for_names(server, "held.mp4")
    tier.wait_for_metric("retention_deleted_uploads_total", 1)
    rebuild_from_archive(tier)
    assert remove_upload(server, list_uploads(server)[0]).returncode == 1
    check_target(target, server, {path: files[path] for path in files if path.name == "held.mp4"})


def test_rules_and_their_end_survive_a_rebuild(testbed):
    tier = IngestTier(testbed, make_config(DirectoryTarget(testbed)), 3)
    server = tier.servers[0]
    assert set_retention(server, RULES, *APPLY).returncode == 0
    rebuild_from_archive(tier)
    tier.send_files(list(write_files(testbed, {"clip.mp4": 10})))
    wait_for_names(server)
    assert set_retention(server, "", "--yes").returncode == 0
    rebuild_from_archive(tier)
    assert show_rules(server) == [] and list_names(server) == []


def test_abandoned_change_yields_to_a_later_one(testbed, s3):
    proxy = S3Proxy(s3)
    entry, other, _ = IngestTier(testbed, make_config(s3).replace(s3.url, proxy.url), 3).servers
    assert set_retention(other, '[[rule]]\npattern = "*"\nmax_age = "9d"', "--yes").returncode == 0
    path = testbed.make_path("abandoned.toml")
    path.write_text(RULES)
    with delay_next_manifest(proxy) as is_delayed:
        change = testbed.start_haul("retention", "set", *entry.get_admin_arguments(), path, *APPLY)
        wait_until(is_delayed.is_set, "the change's manifest")
        change.kill()
        assert set_retention(other, "", "--yes").returncode == 0
    # Its manifests follow those of the abandoned change.
    for case_id in "first", "second":
        add_hold(entry, case_id)
    assert show_rules(other) == []


@pytest.mark.parametrize("manifest_index", [0, 1])
def test_delayed_change_yields_to_one_that_is_running(testbed, s3, manifest_index):
    proxy = S3Proxy(s3)
    entry, other, _ = IngestTier(testbed, make_config(s3).replace(s3.url, proxy.url), 3).servers
    assert set_retention(other, '[[rule]]\npattern = "*"\nmax_age = "9d"', "--yes").returncode == 0
    parameters = {"if_tag": call_api(entry, "/v1/retention")["tag"], "allow_short": "true"}
    path = testbed.make_path("empty.toml")
    path.write_text("")
    with delay_next_manifest(proxy, manifest_index) as is_delayed:
        change = testbed.start_haul("retention", "set", *other.get_admin_arguments(), path, "--yes")
        wait_until(is_delayed.is_set, "the change's manifest")
        send_request(entry, "/v1/retention", parameters, "PUT", body=RULES.encode())
    assert change.wait(60) == 0
    assert show_rules(other) == []


def test_bad_file_names_its_line_and_changes_nothing(testbed):
    server = IngestTier(testbed, "").servers[0]
    clean = '[[rule]]\npattern = "*.mp4"\nmax_age = "30d"\n'
    assert set_retention(server, "\ufeff" + clean.replace("\n", " \r\n"), "--yes").returncode == 0
    revision = call_api(server, "/v1/retention")["revision"]
    for text, cause in [(clean.replace("30d", "6m"), "--allow-short"),
                        (clean.replace("30d", "3.650d"), "thousands separator"),
                        (clean.replace('"30d"', "30"), "retention.toml:3"),
                        (clean.replace("max_age", "maxage"), "max_age"),
                        (clean.replace("[[rule]]", "[[rules]]"), "rules"),
                        (clean.replace("*.mp4", ""), "retention.toml:2"),
                        (clean.replace("*.mp4", "*") + clean, "never applies"),
                        ("#" * 70_000, "65536")]:
        result = set_retention(server, text, "--yes")
        assert result.returncode == 2 and cause in result.stderr, result.stderr
    assert set_retention(server, "").returncode == 2
    assert send_request(server, "/v1/retention", method="PUT", body=RULES.encode())[0].status == 400
    assert send_request(server, "/v1/retention", method="PUT", role="viewer")[0].status == 403
    assert send_request(server, "/v1/retention", {"if_tag": "0.0"}, "PUT")[0].status == 503
    assert call_api(server, "/v1/retention")["revision"] == revision > 0
    assert set_retention(server, server.run_admin("retention show").stdout, "--yes").returncode == 0
    assert show_rules(server) == [("*.mp4", "30d")]


def test_webhook_gets_removed_events(testbed):
    webhook = WebhookReceiver(testbed)
    config = make_config(DirectoryTarget(testbed), webhook=webhook) + "removed_events = true\n"
    tier = IngestTier(testbed, config, 3)
    export_files(tier, {"clip.mp4": 10, "log": 20})
    webhook.status_code = 503
    assert remove_upload(tier.servers[0], list_uploads(tier.servers[0])[1]).returncode == 0
    assert set_retention(tier.servers[0], RULES, *APPLY).returncode == 0
    wait_for_names(tier.servers[0])
    tier.kill()
    webhook.status_code = 204
    tier.start()
    wait_until(lambda: {(event["name"], event["cause"]) for event in webhook.accepted_events
                        if event["event"] == "removed"}
               == {("clip.mp4", "retention"), ("log", "operator")}, "both events")
