"""Metrics, health checks, the alert rules and the dashboard, against a real Prometheus."""

import json
import re
import shutil
import signal
import subprocess
import urllib.parse

import pytest

from harness import REPOSITORY_ROOT, reserve_port, wait_until, write_random_file
from harness.monitoring import MonitoredServer, fetch_url, start_monitored_cluster
from harness.namespaces import run_checked

MONITORING_DIRECTORY = REPOSITORY_ROOT / "packaging/monitoring"

needs_prometheus = pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus")


@needs_prometheus
def test_alert_rules_pass_their_tests():
    run_checked(["promtool", "check", "config", MONITORING_DIRECTORY / "prometheus.yml"])
    run_checked(["promtool", "test", "rules", MONITORING_DIRECTORY / "alerts_test.yml"])


def start_prometheus(testbed, servers):
    """Returns a function that evaluates a query."""
    directory = shutil.copytree(MONITORING_DIRECTORY, testbed.make_path("monitoring"))
    config_path = directory / "prometheus.yml"
    config_path.write_text(
        config_path.read_text().replace("15s", "500ms\n  evaluation_interval: 500ms")
        .replace('["127.0.0.1:7402"]', json.dumps([server.metrics_address for server in servers])))
    address = f"127.0.0.1:{reserve_port()}"
    testbed.start_process("prometheus", [
        "prometheus", "--config.file", config_path, "--storage.tsdb.path", directory / "data",
        "--web.listen-address", address, "--log.level", "error"])
    wait_until(lambda: fetch_url(f"http://{address}/-/ready")[0] == 200, "Prometheus")

    def run_query(expression):
        status, body = fetch_url(f"http://{address}/api/v1/query?"
                                 + urllib.parse.urlencode({"query": expression}))
        assert status == 200, f"{expression}: {body}"
        return json.loads(body)["data"]["result"]
    return run_query


@needs_prometheus
def test_dashboard_and_alerts_use_the_series_of_a_real_cluster(testbed):
    (testbed.directory / "export/.haul").mkdir(parents=True)
    servers = start_monitored_cluster(testbed, f'''
        [export]
        directory = "export"
        [export.webhook]
        url = "http://127.0.0.1:{reserve_port()}/"''')
    run_query = start_prometheus(testbed, servers)
    spool = testbed.make_path("spool")
    write_random_file(spool / "clip.mp4", 100_000)
    testbed.start_haul("agent", "--network", "udp", "--server", servers[0].address,
                       "--spool-dir", spool, "--state-dir", testbed.make_path("state"),
                       "--credentials", testbed.get_credentials("truck"))

    dashboard = json.loads((MONITORING_DIRECTORY / "dashboard.json").read_text())
    expressions = [target["expr"].replace("$server", ".*").replace("$__rate_interval", "1m")
                   for panel in dashboard["panels"] for target in panel.get("targets", [])]
    assert expressions
    for expression in expressions:
        wait_until(lambda: run_query(expression), expression)
    rules = (MONITORING_DIRECTORY / "alerts.yml").read_text()
    for name in set(re.findall(r"(?<!:)haul_\w+", rules)) - {"haul_cluster_etcd_reachable"}:
        wait_until(lambda: run_query(name), name)
    for server in servers:
        subprocess.run(["promtool", "check", "metrics"], input=server.fetch_path("/metrics")[1],
                       text=True, check=True)

    wait_until(lambda: run_query('ALERTS{alertname="HaulWebhookFailing"}'), "the webhook alert")
    assert any("webhook" in warning for server in servers
               for warning in server.fetch_status()["warnings"])
    assert not run_query('ALERTS{alertname="HaulServerDown"}')
    servers[2].process.kill()
    [alert] = wait_until(lambda: run_query('ALERTS{alertname="HaulServerDown"}'), "the alert")
    assert alert["metric"]["instance"] == servers[2].metrics_address


def test_restarted_server_is_healthy_but_not_ready_until_it_catches_up(testbed):
    first, second, third = start_monitored_cluster(testbed)
    for server in (first, second):
        assert server.process.stop() == 0
    first.start()
    wait_until(lambda: first.fetch_path("/healthz") == (200, "ok\n"), "health")
    status, cause = first.fetch_path("/readyz")
    assert status == 503 and "catching up" in cause
    members = third.fetch_status()["servers"]
    assert [(member["reachable"], member["ready"]) for member in members] == [
        (True, False), (False, False), (True, True)]
    assert re.search(r"^server-2 .* no answer$", third.run_admin("status").stdout, re.MULTILINE)
    second.start()
    first.wait_for_metric("ready")
    assert first.fetch_path("/readyz") == (200, "ready\n")


@pytest.mark.threaded
def test_every_server_lists_every_truck(testbed):
    servers = start_monitored_cluster(testbed)
    names = [f"truck-{index}" for index in range(6)]
    for index, name in enumerate(names):
        servers[index % 3].save_file(credentials=testbed.get_credentials("truck", name))
    wait_until(lambda: not any(truck["connection_count"]
                               for truck in servers[0].fetch_status()["trucks"]), "disconnects")
    trucks = servers[0].fetch_status()["trucks"]
    assert [truck["name"] for truck in trucks] == names
    assert all(server.fetch_status()["trucks"] == trucks for server in servers)
    servers[2].process.send_signal(signal.SIGSTOP)
    assert not servers[0].fetch_status()["servers"][2]["reachable"]


def test_silent_truck_is_still_listed_after_a_restart(testbed):
    server = MonitoredServer(testbed)
    server.save_file()
    wait_until(lambda: server.fetch_metrics()["connections"] == 0, "the disconnect")
    [truck] = server.fetch_status()["trucks"]
    assert server.process.stop() == 0
    server.start()
    assert server.fetch_status()["trucks"] == [truck]
    assert server.process.stop() == 0
    (server.data_directory / "trucks").write_text("damaged")
    server.start()
    assert server.fetch_status()["trucks"] == []


@pytest.mark.threaded
def test_rolling_upgrade_interrupts_no_upload(testbed):
    """The procedure of docs/operations.md."""
    servers = start_monitored_cluster(testbed)
    emulator = testbed.start_udp_emulator({"paths": [{"name": "modem", "rate_mbit": 4}]},
                                          [server.address for server in servers])
    path = testbed.make_path("file.bin")
    digest = write_random_file(path, 3_000_000)
    client = servers[0].start_send(path, "--interface", emulator.get_udp_interfaces(),
                                   address=",".join(emulator.servers))
    client.wait_for_event("committed", lambda event: event["committed_offset"] > 0)
    saved_digests = []
    for index, server in enumerate(servers):
        assert server.process.stop() == 0
        saved_digests.append(servers[index - 1].save_file(str(index), seed=index))
        server.start()
        wait_until(lambda: all(member["ready"] for member in server.fetch_status()["servers"]),
                   "every server to be ready")
    assert client.wait() == 0
    offsets = [event["committed_offset"] for event in client.read_events()]
    assert offsets == sorted(offsets)
    for server in servers:
        assert server.fetch_sha256(path.name) == digest
        assert [server.fetch_sha256(str(index)) for index in range(3)] == saved_digests
