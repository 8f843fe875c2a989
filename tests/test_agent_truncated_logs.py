"""Followed logs that are truncated, and the backups of their unsent bytes."""

import hashlib
import os
import subprocess
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest

from harness import open_route, wait_until
from harness.agents import Agent
from harness.mounts import mount_file_system


def has_unsent_backup(agent, expected):
    with suppress(FileNotFoundError):
        return expected in map(Path.read_bytes, agent.state_directory.glob("unsent_bytes/*"))
    return False


@pytest.mark.parametrize("rotation", ["truncation", "truncation_after_kill", "copy_in_spool",
                                      "deletion_after_kill"])
def test_unsent_bytes_survive_a_truncation(testbed, rotation):
    agent = Agent(open_route(testbed), 'spool.ignore = ["*.log.0*"]\n'
                  'rule = [{pattern = "engine.log", follow = true},\n'
                  '        {pattern = "*", on_request = true}]\n')

    def read_backups():
        with suppress(FileNotFoundError):
            return [path.read_bytes() for path in agent.state_directory.glob("unsent_bytes/*")]

    path = agent.spool / "engine.log"
    with path.open("ab", buffering=0) as writer:
        writer.write(b"sent")
        agent.start()
        wait_until(lambda: agent.fetch_text("engine.log", "--partial"), "the first bytes")
        agent.wait_for_commit()
        agent.run_control("pause")
        writer.write(b" unsent")
        wait_until(lambda: read_backups() == [b" unsent"], "the backup")
        content = path.read_text()
        if rotation.endswith("after_kill"):
            agent.process.popen.kill()
            agent.process.wait()
        if rotation == "copy_in_spool":
            (agent.spool / "engine.log.1").write_text(content)
        writer.truncate(0)
        if rotation == "deletion_after_kill":
            writer.close()
            path.unlink()
            path.touch()
        if rotation.endswith("after_kill"):
            agent.start()
        agent.run_control("resume")
        agent.wait_for_log('saved "')
        wait_until(lambda: read_backups() == [] and agent.list_files() == {"engine.log"},
                   "the removal of the backup")
        [name] = [version["name"] for version in agent.list_versions() if version["complete"]]
    if rotation == "copy_in_spool":
        assert agent.fetch_text("engine.log") == content
    else:
        assert Path(name).match("incomplete-engine.log.0-4-*.truncated")
        assert "sent" + agent.fetch_text(name) == content


def test_unsent_bytes_survive_a_kill_just_after_a_truncation(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "engine.log", follow = true}]\n')
    agent.start()
    agent.run_control("pause")
    contents = [os.urandom(1000) for _ in range(3)]
    with (agent.spool / "engine.log").open("ab", buffering=0) as writer:
        for index, content in enumerate(contents):
            writer.write(content)
            wait_until(partial(has_unsent_backup, agent, content), "the backup")
            writer.truncate(0)
            # Each kill has another phase against the agent's timers.
            time.sleep(0.55 + 0.15 * index)
            agent.run_control("pause")  # Syncs the state.
            agent.process.popen.kill()
            agent.process.wait()
            agent.start()
            agent.wait_for_log("scanned the spool")
        agent.run_control("resume")
        expected = {hashlib.sha256(content).hexdigest() for content in contents}
        wait_until(lambda: set(agent.list_complete_hashes()) >= expected, "the saved backups")


@pytest.mark.privileged
def test_backup_that_fits_nowhere_twice_waits_until_uploads_keep_up(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "engine.log", follow = true}]\n')
    for directory, size_mib in ((agent.spool, 190), (agent.state_directory, 250)):
        mount_file_system(testbed, directory, "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs")
    agent.start()
    with (agent.spool / "engine.log").open("ab", buffering=0) as writer:
        content = truncate_log_without_space(agent, writer, 100 << 20)
        agent.run_control("resume")
        agent.wait_for_log('saved "incomplete-engine.log.0-0-')
    assert agent.list_complete_hashes() == [hashlib.sha256(content).hexdigest()]
    assert not list(agent.state_directory.rglob("*.truncated"))


def truncate_log_without_space(agent, writer, log_size):
    """Returns the content, once its backup waits in state_dir. Uploads stay paused."""
    agent.run_control("pause")
    content = os.urandom(log_size)
    writer.write(content)
    wait_until(lambda: [path.stat().st_size for path in
                        agent.state_directory.glob("unsent_bytes/*")] == [log_size], "the backup")
    writer.truncate(0)
    agent.wait_for_log("wait in state_dir")
    return content


@pytest.mark.privileged
def test_open_recording_does_not_delay_a_waiting_backup(testbed):
    workload = {"name": "delay", "timeout_s": 600,
                "paths": [{"name": "wwan0", "rtt_ms": 700, "rate_mbit": 50}]}
    agent = Agent(open_route(testbed, workload=workload), 'spool.min_free_space = "15MiB"\n'
                  'rule = [{pattern = "engine.log", follow = true},\n'
                  '        {pattern = "*.mp4", expendable = true}]\n')
    mount_file_system(testbed, agent.spool, "-t", "tmpfs", "-o", "size=30m", "tmpfs")
    agent.start()
    with ((agent.spool / "engine.log").open("ab", buffering=0) as writer,
          (agent.spool / "camera.mp4").open("wb", buffering=0) as recording):
        recording.write(os.urandom(2 << 20))
        truncate_log_without_space(agent, writer, 8 << 20)
        writer.write(b"line\n")
        agent.run_control("resume")

        def append_and_check_backup():
            writer.write(b"line\n")
            return not list(agent.state_directory.rglob("*.truncated"))

        wait_until(append_and_check_backup, "the restored backup")


@pytest.mark.privileged
def test_status_counts_a_backup_until_the_spool_has_space_for_it(testbed):
    agent = Agent(open_route(testbed), 'spool.min_free_space = "20MiB"\n'
                  'rule = [{pattern = "engine.log", follow = true},\n'
                  '        {pattern = "*.mp4", expendable = true}]\n')
    mount_file_system(testbed, agent.spool, "-t", "tmpfs", "-o", "size=30m", "tmpfs")
    agent.start()
    with (agent.spool / "engine.log").open("ab", buffering=0) as writer:
        content = truncate_log_without_space(agent, writer, 12 << 20)
        agent.run_control("resume")
        wait_until(lambda: agent.run_control()["waiting_backup_count"] == 1, "the count")
        assert "wait for space in the spool: 1 file" in testbed.run_haul(
            "agent", "status", "--state-dir", agent.state_directory).stdout
        subprocess.run(["mount", "-o", "remount,size=60m", agent.spool], check=True)
        agent.wait_for_log('saved "incomplete-engine.log.0-0-')
        assert agent.run_control()["waiting_backup_count"] == 0
    assert agent.list_complete_hashes() == [hashlib.sha256(content).hexdigest()]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue")
def test_large_log_that_regrows_within_one_poll_is_followed(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "engine.log", follow = true}]\n')
    with (agent.spool / "engine.log").open("ab", buffering=0) as writer:
        writer.write(b"a" * 100_000)
        agent.start()
        wait_until(lambda: len(agent.fetch_text("engine.log", "--partial")) == 100_000, "the log")
        # No poll can observe a smaller size, as if the writer had been faster.
        with (agent.spool / "engine.log").open("r+b", buffering=0) as rewriter:
            rewriter.write(b"b" * 100_001)
        for _ in range(10):
            time.sleep(0.5)
            writer.write(b"line\n")
        assert len(agent.list_versions()) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue")
def test_rotation_of_a_log_that_is_updated_in_place_publishes_no_backup(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "engine.log", follow = true}]\n')
    path = agent.spool / "engine.log"
    agent.start()
    agent.run_control("pause")
    with path.open("wb", buffering=0) as writer:
        writer.write(b"a" * 100_000)
        wait_until(lambda: [backup.stat().st_size for backup in
                            agent.state_directory.glob("unsent_bytes/*")] == [100_000],
                   "the backup")
        os.pwrite(writer.fileno(), b"b" * 100, 50_000)
        path.rename(agent.spool / "engine.log.1")
        wait_until(lambda: not list(agent.state_directory.glob("unsent_bytes/*")),
                   "the removal of the backup")
        assert agent.list_files() == {"engine.log.1"}
