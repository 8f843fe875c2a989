"""Labels of trucks, requests and configurations by selector, and staged rollouts."""

import hashlib
import json

import pytest

from harness import wait_until
from harness.admin_api import call_api
from harness.generated_fleet import generate_healthy_trucks, start_fleet
from harness.ingest_tier import IngestTier, list_uploads
from harness.ports import reserve_port
from test_fleet_control import (ON_REQUEST, configure_trucks, make_agent, wait_for_document,
                                wait_for_truck)

QUOTA = '[link.lo]\nmonthly_quota = "{}MB"\n'


def start_agent(tier, name, config=ON_REQUEST):
    agent = make_agent(tier, config, tier.testbed.get_credentials("truck", name))
    agent.start()
    return agent


def label_trucks(server, trucks, *labels):
    result = server.run_admin("fleet label", *(f"--truck={truck}" for truck in trucks), *labels)
    assert result.returncode == 0, result.stderr


def read_json_lines(server, command, *arguments):
    result = server.run_admin(command, "--json", *arguments)
    assert result.returncode == 0, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


def list_names(lowest_percent, highest_percent):
    """Of trucks that a rollout to `highest_percent` reaches, but none to `lowest_percent`."""
    return [name for name in (f"truck-{index}" for index in range(100)) if lowest_percent
            <= int.from_bytes(hashlib.sha256(name.encode()).digest()[:8]) % 100 < highest_percent]


def wait_for_quotas(agents, expected):
    def read_quotas():
        return [agent.run_control()["links"][0]["monthly_quota"] for agent in agents]
    wait_until(lambda: read_quotas() == [size and size * 10**6 for size in expected],
               f"the quotas {expected}")


def test_any_server_selects_by_labels_across_pages_and_restarts(testbed):
    trucks = generate_healthy_trucks(3000)
    tier = start_fleet(testbed, trucks, 3)
    first, second, third = tier.servers
    names = [truck.name for truck in trucks[::2]]
    label_trucks(first, [*names, "never-seen"], "depot=leeds", "note=<b> ö")
    label_trucks(second, names[:2], "note=", "model=x")
    tier.kill()
    tier.start()
    rows = read_json_lines(third, "fleet status", "--selector", "depot=leeds")
    assert [row["name"] for row in rows] == names
    assert rows[0]["labels"] == {"depot": "leeds", "model": "x"}
    assert rows[2]["labels"] == {"depot": "leeds", "note": "<b> ö"}
    page = call_api(first, "/v1/trucks", {"selector": "model=x,depot=leeds"})
    assert [row["name"] for row in page["trucks"]] == names[:2]
    assert len(call_api(first, "/v1/labels", {"selector": "depot=leeds"})["trucks"]) == 1501
    assert read_json_lines(first, "fleet status", "--selector", "depot=york") == []
    for labels in (["depot"], ["a b=c"], ["a=b,c"], ["a=\n"], ["a=b "], ["a= b"],
                   [f"k{n}=v" for n in range(15)]):
        assert first.run_admin("fleet label", "--truck", names[0], *labels).returncode == 2
    for selector in ("", "depot", "depot="):
        assert first.run_admin("fleet status", "--selector", selector).returncode == 2
        assert first.run_admin("fleet configure", "--selector", selector,
                               "/dev/null").returncode == 2


@pytest.mark.parametrize("is_entry_server_empty", [False, True])
def test_status_lists_each_truck_once_across_parallel_ranges(testbed, is_entry_server_empty):
    trucks = generate_healthy_trucks(10_000 if is_entry_server_empty else 28_000)
    tier = start_fleet(testbed, trucks, 4)
    server = tier.servers[0]
    if is_entry_server_empty:
        tier.kill()
        (server.data_directory / "trucks").unlink()
        tier.start()
    else:
        assert len(call_api(server, "/v1/trucks")["split_cursors"]) >= 6
    names = [truck.name for truck in trucks]
    assert [row["name"] for row in read_json_lines(server, "fleet status")] == names
    page = call_api(server, "/v1/trucks", {"cursor": names[4], "end_cursor": names[6]})
    assert ([row["name"] for row in page["trucks"]], page["next_cursor"]) == (names[5:7], None)


def test_one_request_reaches_several_trucks(testbed):
    tier = IngestTier(testbed, "", 1)
    server = tier.servers[0]
    agents = {name: start_agent(tier, name) for name in "abcd"}
    for name in "abd":
        agents[name].add_file("first.mp4", 1000)
        agents[name].add_file("second.mp4", 1000)
    label_trucks(server, "abc", "depot=leeds")
    rows = read_json_lines(server, "request", "--selector", "depot=leeds", "--wait", "first.mp4")
    assert {row["truck"] for row in rows if row["state"] == "done"} == set("abc")
    result = server.run_admin("request", "--truck", "a", "d", "second.mp4", "--wait")
    assert result.returncode == 0 and "d: request" in result.stdout
    assert [(row["truck"], row["name"]) for row in list_uploads(server)] == [
        ("a", "first.mp4"), ("a", "second.mp4"), ("b", "first.mp4"), ("d", "second.mp4")]
    for arguments, exit_code in ((["--truck=a", "--truck=b"], 3), (["--selector=depot=york"], 3),
                                 ([], 2), (["--truck=a", "--selector=depot=leeds"], 2)):
        assert server.run_admin("request", *arguments, "--wait", "none").returncode == exit_code


@pytest.mark.parametrize("server_count", [1, 3])
def test_a_group_and_its_rollout_lie_between_the_fleet_and_the_truck(testbed, server_count):
    tier = IngestTier(testbed, "", server_count)
    server = tier.servers[0]
    canary, overridden, outsider = list_names(0, 20)[:3]
    names = [canary, list_names(20, 60)[0], overridden, outsider]
    agents = [start_agent(tier, name) for name in names]
    label_trucks(server, names[:3], "depot=leeds")
    configure_trucks(server, QUOTA.format(100))
    configure_trucks(server, QUOTA.format(900), "--truck", overridden)
    configure_trucks(server, QUOTA.format(200), "--selector", "depot=leeds")
    wait_for_quotas(agents, [200, 200, 900, 100])
    for percent, expected in ((20, [300, 200, 900, 100]), (60, [300, 300, 900, 100])):
        configure_trucks(server, QUOTA.format(300), "--selector=depot=leeds", "--percent", percent)
        wait_for_quotas(agents, expected)
    assert server.run_admin("fleet configuration", "--selector=depot=leeds",
                            "--rollout").stdout == QUOTA.format(300)
    configure_trucks(server, QUOTA.format(400), "--selector=depot=leeds")
    configure_trucks(server, QUOTA.format(500), "--percent", 20)
    label_trucks(server, names[1:2], "depot=")
    wait_for_quotas(agents, [400, 100, 900, 500])
    configure_trucks(server, QUOTA.format(600))
    wait_for_quotas(agents, [400, 600, 900, 600])
    wait_for_document(server, "group_configuration", "applied", canary)
    assert [(group["selector"], group["percent"]) for group in
            call_api(server, "/v1/groups")["groups"]] == [("depot=leeds", None)]


def test_a_rollout_stops_when_a_truck_rolls_back(testbed):
    tier = IngestTier(testbed, "", 3)
    server = tier.servers[0]
    canary, latecomer = list_names(0, 20)[:2]
    start_agent(tier, canary)
    text = f'servers = ["127.0.0.1:{reserve_port()}"]\n'
    configure_trucks(server, text, "--percent", 20)
    wait_until(lambda: read_json_lines(server, "fleet groups")[0]["stop_cause"], "the stop", 120)
    assert canary in server.run_admin("fleet status").stderr
    agent = start_agent(tier, latecomer)
    agent.add_file("probe", 10)
    agent.wait_until_empty()
    assert agent.run_control()["documents"] == []
    path = testbed.make_path("fleet.toml")
    path.write_text(text)
    for arguments in (["--percent", 50], []):
        result = server.run_admin("fleet configure", *arguments, path)
        assert result.returncode == 1 and "has stopped" in result.stderr
    configure_trucks(server, QUOTA.format(300), "--percent", 20)
    wait_for_quotas([agent], [300])


def test_status_and_a_waiting_request_say_why_a_truck_is_behind(testbed):
    tier = IngestTier(testbed, "", 1)
    server = tier.servers[0]
    agent = start_agent(tier, "truck-1", ON_REQUEST + '[[rule]]\npattern = "*.raw"\n'
                        'links = "unmetered_only"\n' + QUOTA.format(2))
    truck = wait_for_truck(server, lambda truck: truck["links"])
    assert (truck["blocked_by"], truck["links"][0]["previous_month_bytes"]) == (None, 0)
    agent.run_control("pause")
    wait_for_truck(server, lambda truck: truck["blocked_by"] == "paused")
    assert "blocked by: paused" in server.run_admin("fleet status").stdout
    agent.add_file("clip.mp4", 1000)
    request = testbed.start_haul("request", *server.get_admin_arguments(), "--truck", "truck-1",
                                 "--wait", "clip.mp4")
    row = wait_until(lambda: [row for row in read_json_lines(server, "fleet requests")
                              if row["state"] == "uploading"], "the truck's confirmation")[0]
    assert row["blocked_by"] == "paused"
    assert " blocked: paused " in server.run_admin("fleet requests").stdout
    wait_until(lambda: ": blocked: paused, 0 of 1" in request.read_stdout(), "the blocked state")
    assert "uploading" not in request.read_stdout()
    agent.run_control("resume")
    assert request.wait() == 0
    assert read_json_lines(server, "fleet requests")[0]["blocked_by"] is None
    wait_for_truck(server, lambda truck: truck["blocked_by"] is None)
    path = agent.add_file("depot.raw", 1000)
    wait_for_truck(server, lambda truck: truck["blocked_by"] == "no_unmetered_link")
    path.unlink()
    agent.add_file("large", 20_000_000)
    wait_for_truck(server, lambda truck: truck["blocked_by"] == "quota")


def test_requests_of_many_trucks_name_each_trucks_own_cause(testbed):
    trucks = generate_healthy_trucks(3000)
    for truck in trucks[::2]:
        truck.backlog_bytes = 0
    server = start_fleet(testbed, trucks, 3).servers[0]
    expected = {truck.name: "offline" if truck.backlog_bytes else None for truck in trucks}
    rows = read_json_lines(server, "request", *(f"--truck={name}" for name in expected), "*")
    for result in (rows, read_json_lines(server, "fleet requests")):
        assert {row["truck"]: row["blocked_by"] for row in result} == expected
    for parameters in ([("name", "a"), ("truck", "a")], [("name", index) for index in range(2001)]):
        call_api(server, "/v1/trucks", parameters, "GET", 400)


def test_quota_below_the_months_usage_applies_and_stops_a_running_upload(testbed):
    tier = IngestTier(testbed, "", 1)
    server = tier.servers[0]
    agent = start_agent(tier, "truck-1", QUOTA.format(900) + 'rate_limit = "10MB"\n')
    agent.add_file("large", 100_000_000)
    wait_until(lambda: agent.run_control()["links"][0]["month_bytes"] > 2_000_000, "the usage")
    configure_trucks(server, QUOTA.format(1), "--truck", "truck-1")
    wait_for_document(server, "truck_configuration", "applied")
    path = agent.add_file("later", 1000)
    truck = wait_for_truck(server, lambda truck: truck["links"][0]["quota_state"] == "exhausted")
    assert truck["links"][0]["monthly_quota_bytes"] == 1_000_000
    wait_until(lambda: agent.run_control()["blocked_by"] == "quota", "the blocked upload")
    assert path.exists()


def test_request_spans_batches_and_a_truck_at_its_limit_stops_no_other(testbed):
    server = IngestTier(testbed, "", 1).servers[0]
    parameters = [("pattern", "*"), ("truck", "full")]
    while "cause" not in call_api(server, "/v1/requests/batch", parameters, "POST")["results"][0]:
        pass
    call_api(server, "/v1/requests/batch", [*parameters, ("truck", "full")], "POST", 400)
    trucks = [f"truck-{index}" for index in range(100)]
    result = server.run_admin("request", "--json", *(f"--truck={name}" for name in trucks),
                              "--truck=full", "*")
    assert result.returncode == 1 and "failed for 1 of 101 trucks" in result.stderr
    rows = [json.loads(line) for line in result.stdout.splitlines()]
    assert sorted(row["truck"] for row in rows) == sorted(trucks)
