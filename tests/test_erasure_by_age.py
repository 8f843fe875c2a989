"""`haul erase` by age under wrong clocks: only the servers' uptime proves an age.

libfaketime sets the wall clocks, and tools/advance_uptime.cc lets a stopped server's time pass.
"""

import shutil
import time
from datetime import datetime

import pytest

from harness import wait_until
from harness.admin_api import call_api
from harness.agents import Agent
from harness.erasure import list_names, run_erase
from harness.export_checks import export_files, make_config, write_files
from harness.export_targets import DirectoryTarget
from harness.fault_cluster import FAKETIME_LIBRARY
from harness.ingest_tier import IngestTier, read_status
from harness.namespaces import run_checked
from harness.releases import get_previous_binary
from harness.uploads import Route

pytestmark = pytest.mark.skipif(not FAKETIME_LIBRARY, reason="libfaketime is not installed")

HOUR, DAY = 3600, 86_400
CLIP = [("truck-1", "clip")]


class Hosts:
    """Restarts the servers of `tier`, and gives each and the operator a wall clock of its own."""

    def __init__(self, tier, monkeypatch):
        self.tier, self.monkeypatch = tier, monkeypatch
        self.paths = {host: tier.testbed.make_path("clock-offset")
                      for host in [*tier.servers, "operator"]}
        self.stop_servers()
        self.set_clocks(0)
        for name, value in {"LD_PRELOAD": FAKETIME_LIBRARY, "FAKETIME_DONT_FAKE_MONOTONIC": 1,
                            "FAKETIME_FORCE_MONOTONIC_FIX": 0, "FAKETIME_NO_CACHE": 1}.items():
            monkeypatch.setenv(name, str(value))
        self.start_servers()

    def set_clocks(self, offset_s, hosts=None):
        for host in hosts or self.paths:
            new_path = self.paths[host].with_suffix(".new")
            new_path.write_text(f"{offset_s:+d}\n")
            new_path.replace(self.paths[host])

    def step_clocks(self, offset_s):
        """Returns once every server dates by the new clocks."""
        self.set_clocks(offset_s)

        def has_offset(server):
            date = datetime.fromisoformat(call_api(server, "/v1/uploads", {"hidden": 1})["time"])
            return abs(date.timestamp() - time.time() - offset_s) < 120

        wait_until(lambda: all(map(has_offset, self.tier.servers)), "the peers' new clocks")

    def stop_servers(self, servers=None):
        for server in servers or self.tier.servers:
            assert server.process.stop() == 0

    def start_servers(self, servers=None, awaits_quorum=True):
        for server in servers or self.tier.servers:
            self.monkeypatch.setenv("FAKETIME_TIMESTAMP_FILE", str(self.paths[server]))
            server.start()
        self.monkeypatch.setenv("FAKETIME_TIMESTAMP_FILE", str(self.paths["operator"]))
        if awaits_quorum:
            wait_until(lambda: all(server.run_admin("list").returncode == 0
                                   for server in self.tier.servers), "a quorum")

    def add_uptime(self, duration_s, servers=None):
        for server in servers or self.tier.servers:
            run_checked([self.tier.testbed.binary.with_name("advance_uptime"),
                         server.data_directory, duration_s])

    def reboot_servers(self, offset_s, uptime_s=0):
        self.stop_servers()
        self.add_uptime(uptime_s)
        self.set_clocks(offset_s)
        self.start_servers()

    def erase_by_age(self, limit, *arguments):
        """Asks every server, and returns the names that remain."""
        command = ["erase", "--older-than", limit, "--yes", *arguments]
        wait_until(lambda: all(server.run_admin(*command).returncode == 0
                               for server in self.tier.servers), "a complete erasure")
        return list_names(self.tier.servers[0])


@pytest.fixture
def save_clip(testbed, monkeypatch):
    def start_hosts(server_count):
        tier = IngestTier(testbed, "", server_count)
        tier.send_files(write_files(testbed, {"clip": 10}))
        return Hosts(tier, monkeypatch)

    return start_hosts


@pytest.mark.parametrize("uptime_s, offset_s, expected_names", [
    (23 * HOUR, 9 * DAY, CLIP), (25 * HOUR, 25 * HOUR, []),
    (47 * HOUR, 0, CLIP), (49 * HOUR, 0, [])])
def test_needs_the_age_and_below_twice_the_limit_the_date(save_clip, uptime_s, offset_s,
                                                          expected_names):
    hosts = save_clip(1)
    hosts.reboot_servers(offset_s, uptime_s)
    assert hosts.erase_by_age("1d") == expected_names


@pytest.mark.parametrize("server_offset_s, operator_offset_s, expected_count", [
    (0, 2 * DAY, 0), (2 * DAY, 0, 0), (2 * DAY, 2 * DAY, 1)])
def test_a_trusted_date_needs_both_clocks(save_clip, server_offset_s, operator_offset_s,
                                          expected_count):
    hosts = save_clip(1)
    [server] = hosts.tier.servers
    hosts.reboot_servers(server_offset_s)
    hosts.set_clocks(operator_offset_s, ["operator"])
    assert run_erase(server, "--older-than", "1d", "--yes")[1]["version_count"] == 0
    summary = run_erase(server, "--older-than", "1d", "--trust-dates", "--yes")[1]
    assert summary["version_count"] == expected_count
    if server_offset_s < operator_offset_s:
        result = server.run_admin("erase", "--before", int(time.time()) + DAY, "--yes")
        assert result.returncode == 75, result.stderr
    assert len(list_names(server)) == 1 - expected_count


@pytest.mark.parametrize("server_count, is_restarted, step_count, backdated_count", [
    (1, False, 1, 1), (1, True, 1, 1), (3, False, 3, 1), (3, True, 3, 1), (3, False, 1, 0)])
def test_a_forward_step_of_the_clocks_adds_no_age(save_clip, server_count, is_restarted,
                                                  step_count, backdated_count):
    hosts = save_clip(server_count)
    server = hosts.tier.servers[-1]
    if is_restarted:
        hosts.stop_servers()
    hosts.set_clocks(25 * HOUR, [*hosts.tier.servers[-step_count:], "operator"])
    if is_restarted:
        hosts.start_servers()
    assert hosts.erase_by_age("1d") == CLIP
    wait_until(lambda: run_erase(server, "--older-than", "1d", "--yes")[1]["backdated_count"]
               == backdated_count, "the peers' new clocks")
    assert hosts.erase_by_age("1d") == CLIP


@pytest.mark.parametrize("server_count", [1, 3])
def test_steps_and_fast_boots_add_no_age_to_an_earlier_boot(save_clip, server_count):
    hosts = save_clip(server_count)
    for boot_hour_count, *step_hour_counts in ((1, 26), (27, 52), (77, 52, 77)):
        hosts.reboot_servers(boot_hour_count * HOUR)
        for hour_count in step_hour_counts:
            hosts.step_clocks(hour_count * HOUR)
            assert hosts.erase_by_age("1d") == CLIP
    hosts.reboot_servers(103 * HOUR, uptime_s=26 * HOUR)
    assert hosts.erase_by_age("1d") == []


def test_a_backward_step_and_its_inexact_correction_postpone_no_erasure(save_clip):
    hosts = save_clip(1)
    hosts.reboot_servers(12 * DAY + 40, uptime_s=12 * DAY)
    for offset_s in (2 * DAY, 12 * DAY):
        hosts.step_clocks(offset_s)
    assert hosts.erase_by_age("7d") == []


def test_a_forward_step_that_a_reboot_reverts_postpones_no_erasure(save_clip):
    hosts = save_clip(1)
    hosts.step_clocks(200 * DAY)
    hosts.reboot_servers(10 * DAY, uptime_s=10 * DAY)
    assert hosts.erase_by_age("7d") == []


def test_a_server_that_is_stopped_during_a_step_postpones_no_erasure(save_clip):
    hosts = save_clip(3)
    *running_servers, absent_server = hosts.tier.servers
    hosts.stop_servers([absent_server])
    hosts.set_clocks(2 * DAY)
    hosts.stop_servers(running_servers)
    hosts.add_uptime(3 * DAY, running_servers)
    hosts.set_clocks(5 * DAY)
    hosts.start_servers()
    assert hosts.erase_by_age("4d") == CLIP
    assert hosts.erase_by_age("2d") == []


def test_one_slow_boot_in_a_cluster_postpones_no_erasure(save_clip):
    hosts = save_clip(3)
    hosts.reboot_servers(12 * DAY, uptime_s=12 * DAY)
    server, _, slow_server = hosts.tier.servers
    hosts.stop_servers([slow_server])
    hosts.set_clocks(2 * DAY, [slow_server])
    hosts.start_servers([slow_server])
    assert hosts.erase_by_age("30d") == CLIP
    assert run_erase(server, "--older-than", "7d", "--yes")[1]["version_count"] == 1


@pytest.mark.parametrize("is_peer_down", [False, True])
def test_one_fast_host_of_a_cluster_ages_no_version(save_clip, is_peer_down):
    hosts = save_clip(3)
    server, _, peer = hosts.tier.servers
    hosts.stop_servers([server, peer] if is_peer_down else [server])
    hosts.set_clocks(2 * DAY, [server, "operator"])
    hosts.start_servers([server], awaits_quorum=False)
    arguments = ["erase", "--older-than", "1d", "--yes"]
    wait_until(lambda: server.run_admin(*arguments).returncode == (75 if is_peer_down else 0),
               "the erasure")
    if is_peer_down:
        hosts.start_servers([peer])
    wait_until(lambda: server.run_admin("list").returncode == 0, "a majority")
    assert list_names(server) == CLIP


@pytest.mark.parametrize("server_count", [1, 3])
def test_before_keeps_a_later_file_that_slow_clocks_have_backdated(save_clip, server_count):
    hosts = save_clip(server_count)
    hosts.reboot_servers(2 * DAY)
    summary = run_erase(hosts.tier.servers[0], "--before", int(time.time()) + DAY, "--yes")[1]
    assert (summary["version_count"], summary["backdated_count"]) == (0, 1)


@pytest.mark.parametrize("server_count, elapsed_days", [(3, 3), (3, 5), (1, 200)])
def test_before_erases_or_counts_a_file_that_a_fast_clock_has_postdated(
        testbed, monkeypatch, server_count, elapsed_days):
    hosts = Hosts(IngestTier(testbed, "", server_count), monkeypatch)
    server = hosts.tier.servers[0]
    hosts.step_clocks(100 * DAY)
    start_time = int(time.time())
    hosts.tier.send_files(write_files(testbed, {"clip": 10}))
    hosts.reboot_servers(elapsed_days * DAY, uptime_s=elapsed_days * DAY)
    # The first cutoff precedes the save, and the second follows it by less than the margin.
    for cutoff_time in (start_time - HOUR, start_time + elapsed_days * DAY // 110):
        summary = run_erase(server, "--before", cutoff_time, "--yes")[1]
        assert (summary["version_count"], summary["postdated_count"]) == (0, 1)
    assert "1 versions are older than their date" in server.run_admin(
        "erase", "--before", cutoff_time, "--yes").stdout
    run_erase(server, "--before", start_time + 2 * DAY + HOUR, "--yes")
    assert list_names(server) == []


def test_before_erases_a_file_that_one_of_two_running_servers_has_postdated(testbed, monkeypatch):
    tier = IngestTier(testbed, "", 3)
    hosts = Hosts(tier, monkeypatch)
    server, fast_server, _ = tier.servers
    addresses = ",".join(tier.addresses[:2])
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", addresses]))
    agent.add_file("first", 10)  # The agent reserves its epoch before the outage.
    agent.start()
    agent.wait_until_empty()
    hosts.stop_servers()
    hosts.set_clocks(25 * HOUR, [fast_server])
    hosts.start_servers([server, fast_server], awaits_quorum=False)
    agent.add_file("clip", 10)
    agent.wait_until_empty()
    agent.process.stop()
    hosts.stop_servers([server, fast_server])
    hosts.set_clocks(2 * DAY)
    hosts.add_uptime(2 * DAY, [server, fast_server])
    hosts.start_servers()
    wait_until(lambda: all(read_status(peer)["ready"] for peer in tier.servers), "the catch-up")
    summary = run_erase(server, "--before", int(time.time()) - HOUR, "--yes")[1]
    assert (summary["version_count"], summary["postdated_count"]) == (0, 1)
    run_erase(server, "--before", int(time.time()) + HOUR, "--yes")
    assert list_names(server) == []


def read_age_s(server):
    [entry] = call_api(server, "/v1/uploads", {"hidden": "true"})["uploads"]
    return entry.get("proven_age_ms", 0) / 1000


def test_the_age_advances_at_the_rate_of_the_raw_clock(testbed):
    tier = IngestTier(testbed, "")
    tier.send_files(write_files(testbed, {"clip": 10}))
    samples = []  # The raw clock before a request, the age, and the raw clock after it.

    def read_raw_clock():
        return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)

    def has_precise_interval():
        samples.append((read_raw_clock(), read_age_s(tier.servers[0]), read_raw_clock()))
        end_request, end_age_s, end_reply = samples[-1]
        is_precise = False
        for start_request, start_age_s, start_reply in samples[:-1]:
            min_elapsed_s, max_elapsed_s = end_request - start_reply, end_reply - start_request
            # An age is truncated to milliseconds.
            assert end_age_s - start_age_s <= 0.999 * max_elapsed_s + 0.001
            assert end_age_s - start_age_s >= 0.999 * min_elapsed_s - 0.001
            is_precise |= min_elapsed_s > 5 and max_elapsed_s < 1.005 * min_elapsed_s
        return is_precise

    wait_until(has_precise_interval, "an interval that is known within 0.5%", 120)


def test_a_rebuild_restarts_the_age(testbed, monkeypatch):
    tier = IngestTier(testbed, make_config(DirectoryTarget(testbed)))
    export_files(tier, {"clip": 10})
    hosts = Hosts(tier, monkeypatch)
    hosts.step_clocks(10 * DAY)
    hosts.stop_servers()
    shutil.rmtree(tier.servers[0].data_directory)
    hosts.start_servers()
    assert hosts.erase_by_age("7d") == CLIP
    hosts.reboot_servers(18 * DAY, uptime_s=8 * DAY)
    assert hosts.erase_by_age("7d") == []


def test_versions_from_before_an_upgrade_need_trusted_dates(testbed, monkeypatch):
    with monkeypatch.context() as context:
        context.setattr(testbed, "binary", get_previous_binary())
        tier = IngestTier(testbed, "", 3)
        tier.send_files(write_files(testbed, {"clip": 10}))
    hosts = Hosts(tier, monkeypatch)
    hosts.step_clocks(25 * HOUR)
    assert hosts.erase_by_age("1d") == CLIP
    server = tier.servers[0]
    with monkeypatch.context() as context:
        context.setattr(testbed, "binary", get_previous_binary())
        result = server.run_admin("erase", "--older-than", "1d", "--yes")
    assert result.returncode != 0 and "upgrade it" in result.stderr
    assert "1 versions are old only by their date; --trust-dates" in server.run_admin(
        "erase", "--older-than", "1d", "--yes").stdout
    assert hosts.erase_by_age("1d", "--trust-dates") == []


def test_the_server_checks_the_age_itself(save_clip):
    hosts = save_clip(1)
    hosts.reboot_servers(9 * DAY, uptime_s=2 * DAY)
    [server] = hosts.tier.servers
    [entry] = call_api(server, "/v1/uploads", {"hidden": "true"})["uploads"]
    assert 2 * DAY <= entry["proven_age_ms"] / 1000 < 2 * DAY + HOUR
    version = {field: entry[field] for field in ("truck", "name", "upload_id")}
    for condition, status in (({"completion_sequence": entry["completion_sequence"]}, 400),
                              ({"append_time": "2200-01-01"}, 400), ({"min_age_ms": 2 ** 63}, 400),
                              ({"min_age_ms": 3 * DAY * 1000}, 404), ({"min_age_ms": 0}, 404),
                              ({"before": int(time.time()) + DAY}, 404),
                              ({"before": "2200-01-01"}, 404), ({"min_age_ms": DAY * 1000}, 200)):
        call_api(server, "/v1/upload", version | condition, "DELETE", status)
    assert list_names(server) == []
