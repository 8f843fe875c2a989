"""Writes the stored data of a release, which test_released_data.py opens.

    cd tests && HAUL_BINARY=RELEASE python3 -m harness.released_data released_data/VERSION.tar.xz

It takes about five minutes. For each deployment the archive has a directory with `data-INDEX` for
each server, the `export` target, the map or etcd's keys, an agent's `spool` and `state`, and the
release's own answers in `expected.json`.
"""

import argparse
import fcntl
import json
import os
import shutil
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any

from harness.agents import Agent
from harness.etcd import Etcd
from harness.export_targets import DirectoryTarget, WebhookReceiver
from harness.files import compute_sha256
from harness.ingest_tier import IngestTier, list_uploads, read_status
from harness.processes import wait_until
from harness.testbed import DEFAULT_TRUCK, Server, Testbed
from harness.uploads import Route

DEPLOYMENTS = ("servers-1", "servers-3", "etcd")
PARTIAL_FILE_SIZE = 8_000_000
# So slow that the compressed bytes of a partial file take seconds.
SLOW_WORKLOAD = {"paths": [{"name": "modem", "rate_mbit": 0.1, "rtt_ms": 10}]}
REMOVED_FILE_SIZE = 700
REMOVED_NAMES = ("removed", "removed-after-eviction")
SPOOLED_SIZES = {"agent-prefix": PARTIAL_FILE_SIZE, "agent-saved": 300, "agent-waiting": 400}
# The scrub replaces the journals by a table one minute after a start.
TABLE_DELAY_S = 65
# Servers store their map, so a sample needs the same addresses each time. These ports are outside
# ports.PORT_RANGE.
FIRST_LISTEN_PORT = 11900
FIRST_PEER_PORT = 11910
# They also store the location of their archive.
EXPORT_DIRECTORY = Path("/dev/shm/haul-sample-export")


class SampleTier(IngestTier):
    """Servers on the files in `directory`, not yet started. Only one exists for each /dev/shm."""

    def __init__(self, testbed: Testbed, directory: Path, is_slow: bool = False) -> None:
        fcntl.flock(testbed.enter_context(open(f"{EXPORT_DIRECTORY}.lock", "a")), fcntl.LOCK_EX)
        self.testbed = testbed
        self.directory = directory
        self.config_path = testbed.make_path("server.toml")
        self.config_path.touch()
        self.webhook = WebhookReceiver(testbed)
        self.target = DirectoryTarget(testbed)
        self.target.directory = EXPORT_DIRECTORY
        shutil.rmtree(EXPORT_DIRECTORY, ignore_errors=True)
        testbed.callback(shutil.rmtree, EXPORT_DIRECTORY, ignore_errors=True)
        shutil.copytree(directory / "export", EXPORT_DIRECTORY)
        indexes = range(1 if directory.name == "servers-1" else 3)
        self.servers = [Server(testbed, ["--config", self.config_path], thread_count=1,
                               port=None if is_slow else FIRST_LISTEN_PORT + index,
                               data_directory=directory / f"data-{index}") for index in indexes]
        self.addresses = [f"127.0.0.1:{FIRST_LISTEN_PORT + index}" for index in indexes]
        self.interface_arguments = ["--interface", "modem=127.0.0.2"]
        if is_slow:
            testbed.start_udp_emulator(SLOW_WORKLOAD, [server.address for server in self.servers],
                                       "--listen", ",".join(self.addresses))
        if len(self.servers) > 1:
            self._join_cluster()

    def restart(self, export_settings: str | None = None) -> None:
        """Without `export_settings`, the servers have no export target and no webhook."""
        self.kill()
        self.write_config(export_settings)
        self.start()

    def write_config(self, export_settings: str | None) -> None:
        self.config_path.write_text("" if export_settings is None else (
            f'[cluster]\nexport_delay = "1s"\n[export]\n{export_settings}\n'
            + self.target.get_config() + self.webhook.get_config()))

    def wait_for_export(self, includes_prefixes: bool = False) -> None:
        wait_until(lambda: all(upload["export_key"] for upload in list_uploads(self.servers[0])
                               if upload["complete"] or includes_prefixes), "the export keys")

    def rebuild_index(self) -> None:
        for server in self.servers:
            shutil.rmtree(server.data_directory)
        self.write_config("rebuild_index = true")
        self.start()
        wait_until(lambda: self.servers[0].run_admin("list").returncode == 0, "the rebuilt index")

    def create_agent(self) -> Agent:
        agent = Agent(Route(self.testbed, self.servers[0], [
            "--network", "udp", "--server", ",".join(self.addresses), *self.interface_arguments]))
        agent.spool, agent.state_directory = self.directory / "spool", self.directory / "state"
        agent.spool.mkdir(exist_ok=True)
        return agent

    def _join_cluster(self) -> None:
        entries = [{"name": f"server-{index}", "listen": address,
                    "peer": f"127.0.0.1:{FIRST_PEER_PORT + index}"}
                   for index, address in enumerate(self.addresses)]
        map_path, snapshot_path = self.directory / "map.json", self.directory / "etcd.snapshot"
        if not map_path.exists():
            # The servers of the sample of 0.1.0 have stored version 1, with random ports.
            map_path.write_text(json.dumps({"version": 2, "servers": entries}))
        map_arguments: list[object] = ["--cluster-map", map_path]
        if self.directory.name == "etcd":
            self.etcd = Etcd(self.testbed)
            map_arguments = ["--etcd", self.etcd.url]
            if snapshot_path.exists():
                self.etcd.replace_data(snapshot_path)
            else:
                self.testbed.run_haul("cluster", "init", "--map", map_path,
                                      *map_arguments).check_returncode()
        for server, entry in zip(self.servers, entries):
            server.arguments[server.arguments.index("--credentials") + 1] = (
                self.testbed.get_credentials("server", entry["name"]))
            server.arguments += ["--peer-listen", entry["peer"], *map_arguments]


def write_source_file(testbed: Testbed, name: str, size: int) -> Path:
    """The content compresses well, and differs by name, size and offset."""
    path = testbed.make_path("source") / name
    path.parent.mkdir()
    blocks = (f"{name} {size} {offset}".encode().ljust(1000) for offset in range(0, size, 1000))
    path.write_bytes(b"".join(blocks)[:size])
    return path


def _save_file(tier: IngestTier, name: str, size: int) -> None:
    tier.send_files([write_source_file(tier.testbed, name, size)])


def _save_prefix(tier: IngestTier, name: str) -> None:
    client = tier.start_send([write_source_file(tier.testbed, name, PARTIAL_FILE_SIZE)])
    client.wait_for_event("committed")
    client.kill()
    time.sleep(3)  # Until every replica has the same prefix.


def _remove_file(tier: IngestTier, name: str) -> None:
    sha256 = compute_sha256(write_source_file(tier.testbed, name, REMOVED_FILE_SIZE))
    result = tier.servers[0].run_admin("remove", "--truck", DEFAULT_TRUCK, "--sha256", sha256, name)
    assert result.returncode == 0, result.stderr


def _fill_tier(tier: SampleTier) -> None:
    _save_file(tier, "evicted", 70_000)
    _save_file(tier, "removed-after-eviction", REMOVED_FILE_SIZE)
    _save_prefix(tier, "evicted-prefix")
    tier.restart('partial_idle_time = "1s"\nevict = true')
    tier.wait_for_metric("stored_bytes", 0)
    _remove_file(tier, "removed-after-eviction")

    tier.restart()
    _save_file(tier, "exported", 5000)
    _save_prefix(tier, "exported-prefix")
    tier.restart('partial_idle_time = "1s"\nevict = false')
    tier.wait_for_export(includes_prefixes=True)
    time.sleep(TABLE_DELAY_S)

    tier.restart()
    for name, size in (("complete", 100), ("complete", 4097), ("complete", 100), ("empty", 0),
                       ("naïve 100%.txt", 50)):
        _save_file(tier, name, size)
    for name in ("removed", "sent-after-removal"):
        _save_file(tier, name, REMOVED_FILE_SIZE)
        _remove_file(tier, name)
    _save_file(tier, "sent-after-removal", REMOVED_FILE_SIZE)
    _save_prefix(tier, "prefix")


def _fill_spool(tier: SampleTier) -> None:
    """Leaves a paused agent with a saved, a partly committed and an unsent file."""
    agent = tier.create_agent()

    def spool_file(name: str) -> None:
        path = write_source_file(tier.testbed, name, SPOOLED_SIZES[name])
        os.utime(path, (time.time() - 60,) * 2)
        path.rename(agent.spool / name)

    spool_file("agent-saved")
    agent.start()
    agent.wait_until_empty()
    spool_file("agent-prefix")
    agent.wait_for_commit()
    agent.run_control("pause")
    spool_file("agent-saved")
    spool_file("agent-waiting")
    time.sleep(3)
    assert agent.process.stop() == 0
    (agent.state_directory / "control.sock").unlink(missing_ok=True)


def _write_sample(scratch_directory: Path, sample: Path) -> None:
    (sample / "export").mkdir(parents=True)
    expected: dict[str, Any] = {}
    with Testbed(scratch_directory / "fill") as testbed:
        tier = SampleTier(testbed, sample, is_slow=True)
        tier.start()
        _fill_tier(tier)
        _fill_spool(tier)
        expected["uploads"] = list_uploads(tier.servers[0])
        assert not any(row["complete"] for row in expected["uploads"] if "prefix" in row["name"])
        expected["stored_bytes"] = [read_status(server)["metrics"]["stored_bytes"]
                                    for server in tier.servers]
        tier.kill()
        shutil.copytree(tier.target.directory, sample / "export", dirs_exist_ok=True)
        if sample.name == "etcd":
            tier.etcd.save_snapshot().rename(sample / "etcd.snapshot")
    # What the release itself does next, on copies.
    with Testbed(scratch_directory / "export") as testbed:
        tier = SampleTier(testbed, shutil.copytree(sample, testbed.directory / sample.name))
        tier.write_config("")
        tier.start()
        tier.wait_for_export()
        time.sleep(5)
        expected["exported_uploads"] = list_uploads(tier.servers[0])
        expected["events"] = {event["id"]: event for event in tier.webhook.accepted_events}
    with Testbed(scratch_directory / "rebuild") as testbed:
        tier = SampleTier(testbed, shutil.copytree(sample, testbed.directory / sample.name))
        tier.rebuild_index()
        expected["rebuilt_uploads"] = list_uploads(tier.servers[0])
    (sample / "expected.json").write_text(json.dumps(expected, indent=1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path)
    with (tempfile.TemporaryDirectory() as directory,
          tarfile.open(parser.parse_args().archive, "w:xz") as archive):
        for deployment in DEPLOYMENTS:
            sample = Path(directory, "samples", deployment)
            _write_sample(Path(directory, deployment), sample)
            archive.add(sample, deployment)


if __name__ == "__main__":
    main()
