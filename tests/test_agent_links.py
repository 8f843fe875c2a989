"""`haul agent` and its links: priorities, policies, quotas, outages and wrong clocks."""

import dataclasses
import glob
import os
import time

import pytest

from harness import Route, open_route, wait_until
from harness.agents import Agent
from harness.ingest_tier import IngestTier

MODEM = {"name": "modem", "rate_mbit": 20, "rtt_ms": 55}
WIFI = {"name": "wifi", "rate_mbit": 20, "rtt_ms": 10}
STRIP = {"middleboxes": [{"type": "strip_options"}]}
HANDSHAKE_BYTES = 50_000


def open_agent(testbed, paths, config=""):
    return Agent(open_route(testbed, "udp", {"paths": paths}), config)


def make_policy(links, extra=""):
    return f'[link.modem]\nmetered = true\n[[rule]]\npattern = "*"\nlinks = "{links}"\n{extra}\n'


def test_incident_overtakes_the_backlog(testbed):
    agent = open_agent(testbed, [MODEM], '[[rule]]\npattern = "incidents/*"\npriority = 9\n')
    agent.add_file("video", 40_000_000)
    agent.start()
    agent.wait_for_commit()
    before = agent.get_link_bytes()["modem"]
    agent.add_file("incidents/clip", 5_000_000, age_s=0)
    agent.wait_for_log('saved "incidents/clip"')
    # Sharing the link evenly would have sent another 5 MB; 1.5 s of it carry 3.75 MB.
    assert agent.get_link_bytes()["modem"] - before < 5_300_000 + 3_750_000
    agent.wait_until_empty()
    assert agent.fetch_stored_hashes() == agent.hashes


def test_default_uses_every_link_and_counts_wire_bytes(testbed):
    agent = open_agent(testbed, [MODEM | {"loss": 0.002}, WIFI])
    agent.add_file("video", 12_000_000)
    assert agent.start("--once", "--metered", "modem").wait() == 0, agent.process.describe()
    paths = agent.route.emulator.stop()["paths"]
    agent.start()
    counted_bytes = agent.get_link_bytes()
    for path in paths:
        assert counted_bytes[path["name"]] > 1_000_000
        expected = count_wire_bytes(path)
        assert counted_bytes[path["name"]] == pytest.approx(expected, rel=0.01)


def count_wire_bytes(path):
    """What left or reached the truck, with 28 bytes of outer headers on each packet."""
    uplink, downlink = path["uplink"], path["downlink"]
    return (uplink["sent_bytes"] + downlink["delivered_bytes"]
            + 28 * (uplink["sent_packets"] + downlink["delivered_packets"]))


def test_quota_stops_a_link_and_survives_a_kill(testbed):
    agent = open_agent(testbed, [MODEM, WIFI], '[link.modem]\nmonthly_quota = "2MB"\n')
    agent.add_file("first", 12_000_000)
    agent.start()
    agent.wait_until_empty()
    used_bytes = agent.get_link_bytes()["modem"]
    assert 2_000_000 <= used_bytes < 2_500_000
    agent.process.kill()
    agent.add_file("second", 2_000_000)
    agent.start()
    agent.wait_until_empty()
    modem = agent.run_control()["links"][0]
    assert modem["state"] == "over_quota"
    assert modem["month_bytes"] == pytest.approx(used_bytes, rel=0.01)
    assert agent.fetch_stored_hashes() == agent.hashes


def test_only_priority_9_uses_the_reserve_of_a_quota(testbed):
    agent = open_agent(testbed, [MODEM], '[link.modem]\nmonthly_quota = "10MB"\n'
                                         '[[rule]]\npattern = "clip"\npriority = 9\n')
    agent.add_file("video", 12_000_000)
    agent.start()
    agent.wait_for_log("apart from the reserve")
    agent.add_file("clip", 200_000)
    agent.wait_for_log('saved "clip"')
    modem = agent.run_control()["links"][0]
    assert (modem["state"], modem["limit"]) == ("reserve_only", "quota")
    assert 9_200_000 < modem["month_bytes"] < 10_000_000


@pytest.mark.privileged
def test_quota_follows_a_link_that_changes_its_name(testbed):
    agent = Agent(open_route(testbed, "packet"), '[link.eth0]\nmonthly_quota = "0B"\n')
    assert agent.start("--once").wait() == 0, agent.process.describe()
    namespace = agent.route.client_namespace
    for old_name, new_name in (("eth0", "spare"), ("eth1", "eth0"), ("spare", "eth1"),
                               ("eth2", "wwan0")):
        namespace.run_ip(f"link set {old_name} down")
        namespace.run_ip(f"link set {old_name} name {new_name} up")
    for index in range(3):
        namespace.run_ip(f"route add default via 10.1.{index}.1 metric {index + 1}")
    agent.add_file("video", 5_000_000)
    agent.start()
    agent.wait_until_empty()
    assert int(namespace.run_command("cat", "/sys/class/net/eth1/statistics/tx_bytes")) < 10_000
    assert {link["name"]: link["metered"] for link in agent.run_control()["links"]} == {
        "eth0": True, "eth1": False, "eth2": True}


def test_status_explains_each_link(testbed):
    agent = open_agent(testbed, [MODEM | STRIP | {"loss": 0.02}, WIFI])
    agent.add_file("video", 100_000_000)
    agent.start()
    wait_until(lambda: min(agent.get_link_bytes().values()) > 3_000_000, "traffic on both links")
    modem, wifi = agent.run_control()["links"]
    assert (modem["kind"], wifi["kind"]) == ("plain", "subflow")
    assert modem["rtt_ms"] >= MODEM["rtt_ms"] and modem["loss"] > 0.005
    assert modem["repeated_bytes"] > 15_000
    wait_until(lambda: all(link["limit"] == "network" and link["bytes_per_second"] > 100_000
                           for link in agent.run_control()["links"]), "the limits")


def test_rate_limit_applies_to_one_link(testbed):
    agent = open_agent(testbed, [MODEM, WIFI], '[link.modem]\nrate_limit = "200kB"\n')
    agent.add_file("video", 100_000_000)
    start_time = time.monotonic()
    agent.start()
    wait_until(lambda: agent.get_link_bytes()["modem"] > 800_000, "traffic on the modem")
    assert time.monotonic() - start_time > 3.5
    assert agent.get_link_bytes()["wifi"] > 2_000_000
    wait_until(lambda: agent.run_control()["links"][0]["limit"] == "rate_limit", "the limit")


@pytest.mark.privileged
def test_status_names_a_local_send_error(testbed):
    namespace = testbed.create_namespace("truck")
    namespace.run_command("nft", "add table ip t; add chain ip t c "
                                 "{ type filter hook output priority 0; policy drop; }")
    agent = Agent(dataclasses.replace(open_route(testbed), client_namespace=namespace))
    agent.add_file("video", 1000)
    agent.start()
    wait_until(lambda: [(link["limit"], link["cause"]) for link in agent.run_control()["links"]]
               == [("send_error", "Operation not permitted")], "the send error")


def test_resolves_a_host_name_and_remembers_the_servers_that_it_learns(testbed):
    tier = IngestTier(testbed, "", server_count=3)
    first_server = tier.servers[0]
    address = first_server.address.replace("127.0.0.1", "localhost")
    agent = Agent(Route(testbed, tier.servers[1], ["--network", "udp", "--server", address]))
    agent.add_file("first", 1000)
    assert agent.start("--once").wait() == 0, agent.process.describe()
    first_server.process.kill()
    agent.add_file("second", 1000)
    assert agent.start("--once").wait() == 0, agent.process.describe()
    assert agent.fetch_stored_hashes() == agent.hashes


def test_deadline_of_a_file_with_a_wrong_date_survives_restarts(testbed):
    agent = open_agent(testbed, [MODEM], make_policy("unmetered_only", 'deadline = "5s"'))
    agent.add_file("unset clock", 1000, age_s=time.time() - 120)
    agent.add_file("future", 1000, age_s=-1e7)
    agent.start()
    agent.wait_for_log("scanned the spool")
    agent.process.stop()
    assert agent.list_files() == set(agent.hashes)
    time.sleep(7)
    agent.start()
    agent.wait_until_empty()
    assert [entry["links"] for entry in agent.run_control()["classes"]] == ["any"]


def test_unmetered_only_waits_for_wifi_and_does_not_block_other_files(testbed):
    config = ('[link.modem]\nmetered = true\n'
              '[[rule]]\npattern = "*.mp4"\npriority = 5\nlinks = "unmetered_only"\n')
    agent = open_agent(testbed, [MODEM, WIFI | {"outages": [{"at_s": 0, "for_s": 8}]}], config)
    agent.add_file("video.mp4", 3_000_000)
    agent.add_file("engine.log", 1000)
    agent.start()
    agent.wait_until_empty()
    log = agent.process.wait_for_log('saved "video.mp4"')
    assert log.index('saved "engine.log"') < log.index('saved "video.mp4"')
    assert agent.get_link_bytes()["modem"] < HANDSHAKE_BYTES


def test_deadline_allows_a_metered_link(testbed):
    agent = open_agent(testbed, [MODEM, WIFI | {"outages": [{"at_s": 0, "for_s": None}]}],
                       make_policy("unmetered_only", 'deadline = "1h"'))
    agent.add_file("due soon", 1_000_000, age_s=3597)
    agent.add_file("recent", 1_000_000)
    agent.start()
    agent.wait_for_log('saved "due soon"')
    time.sleep(2)
    assert agent.list_files() == {"recent"}


@pytest.mark.parametrize("wifi_options", [{}, STRIP], ids=["joins", "strips_options"])
def test_traffic_leaves_the_metered_link_when_wifi_returns(testbed, wifi_options):
    wifi = WIFI | {"outages": [{"at_s": 0, "for_s": 4}]} | wifi_options
    agent = open_agent(testbed, [MODEM, wifi], make_policy("prefer_unmetered"))
    agent.add_file("video", 60_000_000)
    agent.start()
    time.sleep(max(0, agent.route.emulator.get_start_time() + 4 + 5 - time.monotonic()))
    before = agent.get_link_bytes()
    assert before["modem"] > 1_000_000
    wait_until(lambda: agent.get_link_bytes()["wifi"] > before["wifi"] + 3_000_000, "Wi-Fi traffic")
    assert agent.get_link_bytes()["modem"] - before["modem"] < HANDSHAKE_BYTES


@pytest.mark.parametrize("wifi_options", [{}, STRIP], ids=["one_strips", "both_strip"])
@pytest.mark.parametrize("links", ["any", "prefer_unmetered"])
def test_link_that_cannot_join_carries_its_share(testbed, wifi_options, links):
    agent = open_agent(testbed, [MODEM | STRIP, WIFI | wifi_options],
                       "[link.wifi]\nmetered = true\n" + make_policy(links))
    for index in range(20):
        agent.add_file(str(index), 1_000_000)
    agent.start()
    agent.wait_until_empty()
    link_bytes = agent.get_link_bytes()
    assert min(link_bytes.values()) > 5_000_000 and sum(link_bytes.values()) < 26_000_000
    assert agent.fetch_stored_hashes() == agent.hashes


def test_survives_the_loss_of_a_link_that_cannot_join(testbed):
    agent = open_agent(testbed, [WIFI, MODEM | STRIP | {"outages": [{"at_s": 2, "for_s": None}]}])
    for index in range(4):
        agent.add_file(str(index), 4_000_000)
    assert agent.start("--once").wait(timeout_s=45) == 0, agent.process.describe()
    assert agent.fetch_stored_hashes() == agent.hashes


def test_single_run_names_the_link_that_its_files_wait_for(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.mp4", links = "unmetered_only"}]\n')
    for name in ("clip.mp4", "engine"):
        agent.add_file(name, 1000)
    assert agent.start("--once", "--metered", "lo").wait() == 75
    assert "no unmetered link reaches a server" in agent.process.read_stderr()
    assert "unreachable" not in agent.process.read_stderr()
    assert agent.list_files() == {"clip.mp4"}


def test_reports_a_long_outage_and_resumes_when_it_ends(testbed):
    """Runs agents with --once and unmetered_only beside it, to wait for the deadline once."""
    outage = {"outages": [{"at_s": 0, "for_s": 64}]}
    agent, single_run = (open_agent(testbed, [MODEM | outage]) for _ in range(2))
    unmetered = open_agent(testbed, [MODEM, WIFI | outage], make_policy("unmetered_only"))
    for each, arguments in ((agent, []), (single_run, ["--once"]), (unmetered, [])):
        each.add_file("engine", 100_000)
        each.start(*arguments)
    agent.wait_for_log("nothing was committed for 61 s", timeout_s=90)
    agent.wait_for_log('link "modem" state=down')
    assert single_run.process.wait() == 75
    assert single_run.list_files() == {"engine"}
    unmetered.wait_for_log("no unmetered link reaches a server")
    unmetered.wait_until_empty()
    assert "uploads failed" not in unmetered.process.read_stderr()
    agent.wait_for_log("uploads continue")
    agent.wait_until_empty()
    assert agent.fetch_stored_hashes() == agent.hashes


def test_warns_about_settings_that_match_no_link(testbed):
    agent = Agent(open_route(testbed), '[link.wwan7]\nmonthly_quota = "50GB"\n')
    agent.start()
    agent.wait_for_log('link "wwan7" has settings but is absent')
    agent.config_path.write_text('[[rule]]\npattern = "*"\nlinks = "unmetered_only"\n')
    result = testbed.run_haul("config", "check", "agent", agent.config_path)
    assert result.returncode == 0 and "no link is metered" in result.stderr


@pytest.mark.privileged
def test_starts_without_a_link(testbed):
    agent = Agent(open_route(testbed, "packet"))
    namespace = agent.route.client_namespace
    for index in range(3):
        namespace.run_ip(f"link set eth{index} down")
    agent.add_file("engine", 100_000)
    agent.start()
    agent.wait_for_log("waiting for one")
    namespace.run_ip("link set eth1 up")
    namespace.run_ip("route add default via 10.1.1.1")
    agent.wait_until_empty()
    assert agent.fetch_stored_hashes() == agent.hashes


@pytest.mark.skipif("HAUL_BINARY" in os.environ, reason="sanitizers allow no preloaded library")
@pytest.mark.parametrize("date", ["@1970-01-01 00:00:10", "@2090-01-01 00:00:00"])
def test_wrong_clock_stops_neither_uploads_nor_certificate_checks(testbed, monkeypatch, date):
    agent = Agent(open_route(testbed))
    foreign_route = open_route(testbed.enter_context(type(testbed)(testbed.directory / "foreign")))
    foreign_route.testbed = testbed
    misled_agent = Agent(foreign_route)
    for each, exit_code in ((agent, 0), (misled_agent, 1)):
        each.add_file("engine", 1000)
        testbed.get_credentials("truck")
        with monkeypatch.context() as environment:
            environment.setenv("LD_PRELOAD", glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0])
            environment.setenv("FAKETIME", date)
            environment.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
            environment.setenv("NO_FAKE_STAT", "1")
            each.start("--once")
        assert each.process.wait() == exit_code, each.process.describe()
    assert agent.fetch_stored_hashes() == agent.hashes
    assert misled_agent.list_files() == {"engine"}


def test_paused_agent_reports_its_backlog_and_uses_no_metered_link_beside_wifi(testbed):
    agent = open_agent(testbed, [MODEM, WIFI], make_policy("unmetered_only"))
    agent.add_file("first", 1_000_000)
    assert agent.start("--once").wait() == 0, agent.process.describe()
    agent.start()
    assert agent.run_control("pause")["links"][0] == {
        "name": "modem", "state": "idle", "metered": True, "month_bytes": 0, "monthly_quota": None,
        "kind": "", "cause": "", "limit": "idle", "bytes_per_second": 0, "rtt_ms": 0, "loss": 0,
        "repeated_bytes": 0, "previous_month_bytes": 0}
    agent.process.stop()
    agent.add_file("second", 1234)
    agent.start()
    wait_until(lambda: '"backlog_bytes":1234'
               in agent.route.server.run_admin("status", "--json").stdout.replace(" ", ""),
               "the check-in")
    assert agent.list_files() == {"second"}
