"""The upgrade from the previous release, whose programs run in these tests."""

import contextlib
import shutil
import signal
import time

import pytest

from harness import open_route, wait_until
from harness.admin_api import call_api
from harness.agents import Agent
from harness.export_checks import check_downloads, export_files, make_config, write_files
from harness.export_targets import DirectoryTarget
from harness.fault_cluster import FaultCluster
from harness.ingest_tier import IngestTier, list_uploads
from harness.monitoring import start_monitored_cluster
from harness.releases import get_previous_binary
from harness.uploads import Route
from test_agent_mounts import save_probe_file
from test_archive import remove_file
from test_cluster_faults import run_checked_load
from test_fleet_control import configure_trucks, make_agent, wait_for_document
from test_revocation import install_list, is_refused, revoke_holder

needs_etcd = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd-server is not installed")
UPGRADE_STEP = "stop all servers, install the same release on each, and start all"


def restart_members(members):
    """Stops all of them before it starts any."""
    with contextlib.ExitStack() as stack:
        for member in members:
            stack.enter_context(member.end_process(signal.SIGTERM))


@needs_etcd
@pytest.mark.parametrize("has_old_clients", [True, False])
def test_uploads_continue_and_every_answer_is_right(testbed, has_old_clients):
    new_binary, old_binary = testbed.binary, get_previous_binary()
    testbed.binary = old_binary
    cluster = FaultCluster(testbed, 4)
    testbed.binary = old_binary if has_old_clients else new_binary
    with run_checked_load(cluster) as load:
        testbed.binary = new_binary
        restart_members(cluster.members)
        cluster.wait_until_healthy()
        load.wait_for_every_truck()


@needs_etcd
@pytest.mark.parametrize("release", ["0.2.1", "0.3.0"])
def test_a_mixed_cluster_names_the_upgrade_step_and_replaces_no_server(testbed, release):
    replacement_timeout_s = 10
    new_binary, testbed.binary = testbed.binary, get_previous_binary(release)
    cluster = FaultCluster(testbed, 4, replacement_timeout_s=replacement_timeout_s)
    testbed.binary = new_binary
    first_member, *middle_members, last_member = cluster.members

    def read_status_text(member):
        return testbed.run_haul("status", "--admin", member.admin,
                                "--credentials", testbed.get_credentials("operator")).stdout

    # The previous release has the majority, and then this one.
    for members in ([first_member], middle_members):
        restart_members(members)
        first_member.process.wait_for_log(UPGRADE_STEP)
        wait_until(lambda: f"server {last_member.name} is refused" in read_status_text(members[0]),
                   "the refusal in the status")
        assert UPGRADE_STEP in read_status_text(members[0])
        time.sleep(2.5 * replacement_timeout_s)  # A lease's expiry, and the supervisor's timeout.
        for member in cluster.members:
            assert "replacing server" not in member.process.read_stderr()
            cluster.wait_for_state(member, "active")
    restart_members([last_member])
    cluster.wait_until_healthy()
    wait_until(lambda: "is refused" not in read_status_text(first_member), "the warning's end")


@pytest.mark.parametrize("server_count", [1, 3])
def test_the_previous_release_refuses_an_upgraded_directory_and_changes_nothing(testbed,
                                                                                server_count):
    new_binary, testbed.binary = testbed.binary, get_previous_binary()
    tier = IngestTier(testbed, "", server_count)
    files = write_files(testbed, {"clip": 1000})
    tier.send_files(files)
    tier.kill()
    testbed.binary = new_binary
    tier.start()
    tier.kill()

    def read_directory(server):
        return {path: path.read_bytes() for path in server.data_directory.rglob("*")
                if path.is_file()}

    testbed.binary = get_previous_binary()
    for server in tier.servers:
        contents = read_directory(server)
        result = testbed.run_haul("serve", *server.arguments)
        assert result.returncode != 0
        assert "has format version 3, but this release reads versions up to 2" in result.stderr
        assert read_directory(server) == contents
    testbed.binary = new_binary
    tier.start()
    check_downloads(tier.servers[0], files)


@pytest.mark.parametrize("has_backup", [True, False])
def test_the_previous_release_gives_no_wrong_answer_from_an_upgraded_archive(testbed, has_backup):
    new_binary, testbed.binary = testbed.binary, get_previous_binary()
    target = DirectoryTarget(testbed)
    tier = IngestTier(testbed, make_config(target))
    [server] = tier.servers
    removed_files = export_files(tier, {"removed": 1000})
    assert server.process.stop() == 0
    backup = shutil.copytree(server.data_directory, testbed.make_path("backup"))
    testbed.binary = new_binary
    tier.start()
    files = export_files(tier, {"clip": 1000}, seed=1)
    assert remove_file(server, removed_files).returncode == 0
    assert server.process.stop() == 0

    shutil.rmtree(server.data_directory)
    if has_backup:
        backup.rename(server.data_directory)
    else:
        tier.config_path.write_text(make_config(target, "rebuild_index = true"))
    testbed.binary = get_previous_binary()
    tier.start()
    wait_until(lambda: server.run_admin("list").returncode == 0, "the restored index")
    assert [upload["name"] for upload in list_uploads(server)] == ["clip"]
    check_downloads(server, files)


@pytest.mark.parametrize("server_count", [1, 3])
@pytest.mark.parametrize("release", ["0.2.1", "0.3.0"])
def test_an_agent_of_the_previous_release_uploads_through_and_after_the_upgrade(testbed, release,
                                                                                server_count):
    new_binary, testbed.binary = testbed.binary, get_previous_binary(release)
    tier = IngestTier(testbed, "", server_count, is_slow=True)
    server = tier.servers[0]
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", ",".join(tier.addresses),
                                          *tier.interface_arguments]),
                  'rule = [{pattern = "*.log", follow = true},'
                  ' {pattern = "*.raw", on_request = true}]')
    agent.add_file("clip", 20_000_000)
    agent.add_file("held.raw", 1000)
    log_path = agent.spool / "engine.log"
    with log_path.open("w") as log:
        print("before", file=log, flush=True)
        agent.start()
        wait_until(lambda: {row["name"] for row in list_uploads(server) if row["committed_offset"]}
                   == {"clip", "engine.log"}, "a prefix of both files")
        upload_ids = {row["name"]: row["upload_id"] for row in list_uploads(server)}
        assert [server.process.stop() for server in tier.servers] == [0] * server_count
        assert "clip" in agent.list_files()
        print("during", file=log, flush=True)
        agent.add_file("during", 1000)
        testbed.binary = new_binary
        tier.start()
        print("after", file=log, flush=True)
    log_path.rename(agent.spool / "engine.log.1")
    agent.add_file("after", 1000)
    wait_until(lambda: "held.raw" in server.run_admin("list", "--truck", "truck-1",
                                                      "--on-truck").stdout, "the listing")
    assert server.run_admin("request", "--truck", "truck-1", "--wait", "held.raw").returncode == 0
    agent.wait_until_empty()
    assert agent.fetch_stored_hashes() == agent.hashes
    assert agent.fetch_text("engine.log") == "before\nduring\nafter\n"
    assert sorted(row["upload_id"] for row in list_uploads(server)
                  if row["name"] in upload_ids) == sorted(upload_ids.values())
    wait_until(lambda: release in server.run_admin("fleet status").stdout, "the agent's report")


@pytest.mark.parametrize("release", ["0.2.1", "0.3.0"])
def test_an_upgraded_agent_resumes_its_upload(testbed, release):
    route = open_route(testbed, "udp", {"paths": [{"name": "modem", "rate_mbit": 8}]})
    agent = Agent(route)
    agent.add_file("clip", 8_000_000)
    new_binary, testbed.binary = testbed.binary, get_previous_binary(release)
    agent.start()
    agent.wait_for_commit()
    agent.process.kill()
    testbed.binary = new_binary
    [prefix] = agent.list_versions()
    assert not prefix["complete"]
    agent.start()
    agent.wait_until_empty()
    assert [version["upload_id"] for version in agent.list_versions()] == [prefix["upload_id"]]
    assert agent.fetch_stored_hashes() == agent.hashes


def test_the_previous_agent_refuses_an_upgraded_state_and_keeps_the_spool(testbed):
    agent = Agent(open_route(testbed))
    new_binary = testbed.binary
    for binary in (get_previous_binary(), new_binary):
        testbed.binary = binary
        agent.start()
        agent.run_control("pause")
        assert agent.process.stop() == 0
    agent.add_file("clip", 1000)
    testbed.binary = get_previous_binary()
    assert agent.start().wait() != 0
    assert "has format_version=3; this release reads 2" in agent.process.read_stderr()
    assert agent.list_files() == {"clip"}
    testbed.binary = new_binary
    agent.start()
    assert agent.run_control()["paused"]
    agent.run_control("resume")
    agent.wait_until_empty()
    assert agent.fetch_stored_hashes() == agent.hashes


@pytest.mark.parametrize("restarts_first", [False, True])
def test_a_revocation_that_only_one_disk_keeps_reaches_every_server(testbed, restarts_first):
    new_binary, testbed.binary = testbed.binary, get_previous_binary()
    informed, witness, absent = servers = start_monitored_cluster(testbed, is_routable=False)
    testbed.get_credentials("truck", "stolen")
    assert absent.process.stop() == 0
    install_list(informed, revoke_holder(testbed, "stolen"))
    witness.wait_for_metric("revoked_certificates")
    assert [server.process.stop() for server in (informed, witness)] == [0, 0]
    shutil.rmtree(informed.data_directory)
    (testbed.get_credentials("server") / "crl.pem").unlink()
    testbed.binary = new_binary
    if restarts_first:
        absent.start()
        assert absent.process.stop() == 0
    for server in servers:
        server.start()
    for server in servers:
        server.wait_for_metric("revoked_certificates")
        server.wait_for_metric("ready")
        assert is_refused(server, "stolen")


def test_old_and_new_agents_obey_rules_that_the_previous_release_has_stored(testbed):
    new_binary, testbed.binary = testbed.binary, get_previous_binary()
    tier = IngestTier(testbed, "", 1)
    server = tier.servers[0]
    agent = make_agent(tier, "")
    configure_trucks(server, 'rule = [{pattern = "*.a,*.b", priority = 1},'
                             ' {pattern = "*.{mp4,mkv}", on_request = true}]')
    agent.start()
    wait_until(lambda: "applied" in server.run_admin("fleet status").stdout, "the configuration")
    assert server.process.stop() == 0
    testbed.binary = new_binary
    tier.start()
    wait_until(lambda: agent.process.read_stderr().count("applied the fleet_configuration") == 2,
               "the translated configuration")
    for name in ("old", "new"):
        agent.add_file(f"{name}.mkv", 1000)
        save_probe_file(agent, name)
        document = wait_for_document(server, "fleet_configuration", "applied")
        assert '"*.a,*.b" is a list' in document["error"]
        assert document["applied_version"] == call_api(server, "/v1/configuration")["version"]
        assert agent.process.stop() == 0
        agent.start()
    assert sorted(agent.list_files()) == ["new.mkv", "old.mkv"]
