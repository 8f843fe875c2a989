"""Requests, configuration and renewal, with real agents, a cluster and S3."""

import json
import signal
import time

import pytest

from harness import wait_until
from harness.admin_api import call_api
from harness.agents import Agent
from harness.export_checks import make_config, wait_for_eviction
from harness.ingest_tier import IngestTier, list_uploads
from harness.ports import reserve_port
from harness.uploads import Route

ON_REQUEST = '[[rule]]\npattern = "*.mp4"\non_request = true\n'


def make_agent(tier, config=ON_REQUEST, credentials=None):
    """Its servers are in its file, so that a configuration can override them."""
    arguments = ["--network", "udp", *tier.interface_arguments]
    return Agent(Route(tier.testbed, tier.servers[-1], arguments),
                 f"servers = {json.dumps(tier.addresses)}\n{config}", credentials)


def wait_for_truck(server, condition, name="truck-1"):
    def find_truck():
        trucks = call_api(server, "/v1/trucks", {"truck": name})["trucks"]
        return trucks and condition(trucks[0]) and trucks[0]
    return wait_until(find_truck, f"a report of {name}", 90)


def wait_for_document(server, kind, state, name="truck-1"):
    return wait_for_truck(server, lambda truck: truck["documents"][kind]["state"] == state,
                          name)["documents"][kind]


def configure_trucks(server, text, *arguments):
    path = server.testbed.make_path("fleet.toml")
    path.write_text(text)
    result = server.run_admin("fleet configure", *arguments, path)
    assert result.returncode == 0, result.stderr


def list_spool(server, *arguments):
    result = server.run_admin("list", "--on-truck", "--json", "--truck", "truck-1", *arguments)
    return [json.loads(line)["name"] for line in result.stdout.splitlines()]


@pytest.mark.threaded
def test_a_request_made_in_a_tunnel_arrives_after_the_loss_of_its_server(testbed, s3):
    tier = IngestTier(testbed, make_config(s3, export_delay="1s"), 3, is_slow=True)
    first, _, last = tier.servers
    agent = make_agent(tier)
    agent.add_file("camera/1402.mp4", 1_000_000, age_s=60)
    agent.add_file("camera/1302.mp4", 1000, age_s=3600)
    agent.start()
    wait_until(lambda: len(list_spool(first)) == 2, "the listing")
    result = first.run_admin("get", "--truck", "truck-1", "camera/1402.mp4")
    assert result.returncode == 3 and "`haul request` fetches it" in result.stderr
    assert "haul request" not in first.run_admin("get", "--truck", "truck-1", "camera/1").stderr
    tier.emulator.process.popen.send_signal(signal.SIGSTOP)
    since = ["--since", int(time.time()) - 600]
    assert first.run_admin("request", "--truck", "truck-1", *since, "camera/*").returncode == 0
    first.process.kill()
    assert list_spool(last, *since) == ["camera/1402.mp4"]
    assert call_api(last, "/v1/requests")["requests"][0]["state"] == "pending"
    tier.emulator.process.popen.send_signal(signal.SIGCONT)
    wait_until(lambda: call_api(last, "/v1/requests")["requests"][0]["state"] == "done",
               "the request to finish")
    wait_until(s3.list_keys, "the export")
    assert list(map(s3.fetch_sha256, s3.list_keys())) == [agent.hashes["camera/1402.mp4"]]
    wait_until(lambda: len(agent.list_files()) == 1, "the removal from the spool")
    assert list_spool(last, "--refresh") == ["camera/1302.mp4"]
    assert call_api(last, "/v1/spool", {"truck": "truck-1"})["files"][0]["state"] == "on_request"


def test_a_configuration_that_cuts_the_truck_off_is_rolled_back(testbed, s3):
    tier = IngestTier(testbed, make_config(s3), 3)
    server, agent = tier.servers[0], make_agent(tier)
    agent.add_file("first.mp4", 1000)
    agent.start()
    configure_trucks(server, '[[rule]]\npattern = "*.log"\npriority = 1\n')
    working = wait_for_document(server, "fleet_configuration", "applied")
    agent.wait_until_empty()
    configure_trucks(server, f'servers = ["127.0.0.1:{reserve_port()}"]\n')
    failed = wait_for_document(server, "fleet_configuration", "rolled_back")
    assert failed["version"] > failed["applied_version"] == working["version"]
    assert failed["error"] in server.run_admin("fleet status").stdout
    agent.add_file("second.mp4", 1000)
    agent.wait_until_empty()
    assert agent.fetch_stored_hashes() == agent.hashes


def test_a_certificate_is_renewed_during_an_upload(testbed, s3):
    tier = IngestTier(testbed, make_config(s3), 3, is_slow=True)
    server, credentials = tier.servers[0], testbed.make_path("expiring")
    testbed.run_haul("credentials", "issue", "--dir", testbed.authority_directory, "--role",
                     "truck", "--name", "truck-1", "--days", 5, "--output", credentials)
    agent = make_agent(tier, "", credentials)
    agent.add_file("clip.mp4", 40_000_000)
    agent.start()
    agent.wait_for_commit()
    old = wait_for_truck(server, bool)["certificate"]
    renew = ["fleet renew", "--dir", testbed.authority_directory]
    assert "renewed 1 certificates; 1 wait" in server.run_admin(*renew).stdout
    new = wait_for_truck(server, lambda truck: truck["certificate"] != old)["certificate"]
    assert new["expiry_time"] > old["expiry_time"] and not list_uploads(server)[0]["complete"]
    wait_for_document(server, "certificate", "applied")
    agent.wait_until_empty()
    assert agent.process.stop() == 0
    agent.add_file("later.mp4", 1000)
    agent.start()
    agent.wait_until_empty()
    assert "renewed 0 certificates; 0 wait" in server.run_admin(*renew).stdout
    wait_for_eviction(tier)
    assert agent.fetch_stored_hashes() == agent.hashes


def test_orders_reach_only_their_truck_and_only_its_spool(testbed):
    tier = IngestTier(testbed, "")
    [server] = tier.servers
    agent = make_agent(tier)
    other = make_agent(tier, credentials=testbed.get_credentials("truck", "truck-10"))
    (agent.spool / "key.pem").symlink_to(testbed.get_credentials("truck") / "key.pem")
    (agent.spool / "credentials").symlink_to(testbed.get_credentials("truck"))
    for truck in (agent, other):
        truck.add_file("clip.mp4", 1000)
        truck.start()
    configure_trucks(server, "# Confidential\n", "--truck", "truck-1")
    for pattern, exit_code in (("key.pem", 3), ("credentials/*", 3), ("[.][.]/*", 3), ("../*", 2),
                               ("*", 0)):
        result = server.run_admin("request", "--truck", "truck-1", "--wait", pattern)
        assert result.returncode == exit_code, result
    configure_trucks(server, "")
    wait_for_document(server, "truck_configuration", "applied")
    wait_for_document(server, "fleet_configuration", "applied", "truck-10")
    assert [(upload["truck"], upload["name"]) for upload in list_uploads(server)] == [
        ("truck-1", "clip.mp4")]
    assert [any(b"Confidential" in path.read_bytes()
                for path in truck.state_directory.rglob("*") if path.is_file())
            for truck in (agent, other)] == [True, False]


def test_waiting_ends_when_the_request_is_cancelled(testbed):
    server = testbed.start_server()
    waiter = testbed.start_haul("request", *server.get_admin_arguments(), "--truck", "truck-1",
                                "--wait", "*")
    [request] = wait_until(lambda: call_api(server, "/v1/requests")["requests"], "the request")
    waiter.wait_while_running(lambda: "pending" in waiter.read_stdout(), "its confirmation")
    server.process.kill()
    server.start()
    call_api(server, "/v1/request", {"truck": "truck-1", "id": request["id"]}, "DELETE")
    assert waiter.wait() == 1 and "cancelled" in waiter.read_stderr()
    assert "no server has heard from truck" in waiter.read_stderr()


@pytest.mark.threaded
def test_one_configuration_reaches_every_online_truck(testbed):
    tier = IngestTier(testbed, "", 3)
    testbed.start_haul("load", "--json", "--network", "udp", "--server", ",".join(tier.addresses),
                       "--ca-dir", testbed.authority_directory, "--threads", 1, "--subscribe",
                       "--connections", 150, "--duration", 600).wait_for_event("connected")
    configure_trucks(tier.servers[0], ON_REQUEST)
    wait_until(lambda: tier.servers[1].run_admin("fleet status").stdout.count(" applied ") == 150,
               "every truck's confirmation")
