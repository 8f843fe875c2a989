"""Followed logs that are truncated or updated in place, and their captures."""

import fcntl
import hashlib
import json
import os
import shutil
import sqlite3
import struct
import subprocess
import time

import pytest

from harness import compute_sha256, open_route, wait_until
from harness.agents import Agent
from harness.mounts import mount_ext4, mount_file_system
from harness.namespaces import SEARCH_PATH, run_checked
from harness.releases import get_previous_binary

FOLLOW_RULE = 'rule = [{pattern = "engine.log", follow = true}]\n'
EXT4_IOC_SHUTDOWN, EXT4_NO_LOG_FLUSH = 0x8004587D, 2


def wait_for_hashes(agent, contents):
    expected = {hashlib.sha256(content).hexdigest() for content in contents}
    wait_until(lambda: set(agent.list_complete_hashes()) >= expected, "the saved logs")


def list_log_versions(agent):
    return [version for version in agent.list_versions()
            if not version["name"].endswith((".gap", ".overwritten"))]


def count_stored_bytes(agent):
    return sum(version["committed_offset"] for version in list_log_versions(agent))


@pytest.mark.parametrize("rotation", ["truncation", "truncation_after_kill", "copy_in_spool",
                                      "deletion_after_kill", "deletion_before_kill"])
def test_unsent_bytes_survive_a_rotation(testbed, rotation):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "engine.log", follow = true},\n'
                  '        {pattern = "*", on_request = true}]\n')
    path = agent.spool / "engine.log"
    with path.open("ab", buffering=0) as writer:
        writer.write(b"sent")
        agent.start()
        agent.wait_for_commit()
        agent.run_control("pause")
        writer.write(b" unsent")
        agent.wait_for_capture(b"sent unsent")
        if rotation == "deletion_before_kill":
            path.unlink()
        if rotation.endswith("kill"):
            agent.process.kill()
        if rotation == "copy_in_spool":
            (agent.spool / "engine.log.1").write_text("sent unsent")
        writer.truncate(0)
    if rotation.startswith("deletion"):
        path.unlink(missing_ok=True)
        path.touch()
    if rotation.endswith("kill"):
        agent.start()
    agent.run_control("resume")
    agent.wait_for_log('saved "engine.log" ')
    wait_until(lambda: agent.read_captures() == [b""] and agent.list_files() == {"engine.log"},
               "the removal of the capture")
    assert sorted(version["name"] for version in agent.list_versions()) == [
        "engine.log", "engine.log.gap"]
    assert agent.fetch_text("engine.log") == "sent unsent"
    assert agent.list_gap_records("engine.log") == [
        {"size": 11, "cause": "agent_stop" if rotation.endswith("kill") else "truncation"}]


def test_unsent_bytes_survive_a_kill_just_after_a_truncation(testbed):
    agent = Agent(open_route(testbed), FOLLOW_RULE)
    agent.start()
    agent.run_control("pause")
    contents = [os.urandom(1000) for _ in range(3)]
    with (agent.spool / "engine.log").open("ab", buffering=0) as writer:
        for content in contents:
            writer.write(content)
            agent.wait_for_capture(content)
            agent.run_control()  # The header follows the bytes at once.
            writer.truncate(0)
            agent.process.kill()
            agent.start()
            agent.wait_for_log("scanned the spool")
        agent.run_control("resume")
        wait_for_hashes(agent, contents)


def test_bytes_that_a_suspended_agent_cannot_read_have_a_gap_record(testbed):
    agent = Agent(open_route(testbed), FOLLOW_RULE)
    with (agent.spool / "engine.log").open("ab", buffering=0) as writer:
        writer.write(b"first")
        agent.start()
        agent.wait_for_commit()
        with agent.suspend_process():
            writer.write(b" lost")
            writer.truncate(0)
            writer.write(b"first and longer")
        agent.wait_for_log('saved "engine.log" ')
        assert agent.fetch_text("engine.log") == "first"
        assert agent.list_gap_records("engine.log") == [{"size": 5, "cause": "truncation"}]

        def get_gap_count():
            result = agent.route.server.run_admin("fleet status", "--json")
            return result.stdout and json.loads(result.stdout.splitlines()[0])["gap_count"]

        wait_until(lambda: get_gap_count() == 1, "the gap in the fleet's status")
        assert "gap records of logs: 1" in agent.route.server.run_admin("fleet status").stdout


@pytest.mark.privileged
def test_capture_gives_its_space_back_and_returns(testbed):
    agent = Agent(open_route(testbed), 'spool.min_free_space = "8MiB"\n' + FOLLOW_RULE.replace(
        "}]", '}, {pattern = "*.tmp", expendable = true}]'))
    mount_file_system(testbed, agent.spool, "-t", "tmpfs", "-o", "size=40m", "tmpfs")
    agent.start()
    agent.run_control("pause")
    content = os.urandom(8 << 20)
    with ((agent.spool / "engine.log").open("ab", buffering=0) as writer,
          (agent.spool / "camera.mp4").open("wb", buffering=0) as recording):
        writer.write(content)
        agent.wait_for_capture(content)
        recording.write(os.urandom(15 << 20))
        agent.wait_for_capture(b"")
        subprocess.run(["mount", "-o", "remount,size=80m", agent.spool], check=True)
        agent.wait_for_capture(content)
        writer.truncate(0)
        agent.run_control("resume")
        wait_for_hashes(agent, [content])


@pytest.mark.privileged
def test_expendable_files_make_room_for_a_capture(testbed):
    agent = Agent(open_route(testbed), 'spool.min_free_space = "16MiB"\n' + FOLLOW_RULE.replace(
        "}]", '}, {pattern = "*.mp4", expendable = true, on_request = true}]'))
    mount_file_system(testbed, agent.spool, "-t", "tmpfs", "-o", "size=40m", "tmpfs")
    for index in range(28):
        agent.add_file(f"{index}.mp4", 1 << 20)
    agent.start()
    agent.run_control("pause")
    agent.wait_for_log("deleted the unsaved file")
    content = os.urandom(3 << 20)
    with (agent.spool / "engine.log").open("ab", buffering=0) as writer:
        writer.write(content)
        agent.wait_for_capture(content)
        wait_until(lambda: shutil.disk_usage(agent.spool).free >= 16 << 20, "min_free_space")
        assert agent.read_captures() == [content]
        assert len(list(agent.spool.glob("*.mp4"))) >= 16
        writer.truncate(0)
        agent.run_control("resume")
        wait_for_hashes(agent, [content])


@pytest.mark.privileged
def test_sent_lines_survive_a_power_loss_that_the_log_does_not(testbed):
    agent = Agent(open_route(testbed), FOLLOW_RULE)
    mount_ext4(testbed, agent.spool, "-b", "4096")
    [image] = agent.spool.parent.glob("*disk.img")
    agent.start()
    lines = [os.urandom(1000).hex() + "\n" for _ in range(6)]
    with (agent.spool / "engine.log").open("ab", buffering=0) as writer:
        for line in lines:
            writer.write(line.encode())
            wait_until(lambda: count_stored_bytes(agent) == writer.tell(), "the commit")
        fcntl.ioctl(writer, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_NO_LOG_FLUSH))
        agent.process.kill()
    subprocess.run(["umount", agent.spool], check=True)
    mount_file_system(testbed, agent.spool, "-o", "loop", image)
    (agent.spool / "engine.log").unlink(missing_ok=True)
    boot_id_path = testbed.make_path("boot_id")
    boot_id_path.write_text("00000000-0000-0000-0000-000000000001\n")
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    wrapper = ["unshare", "--mount", "sh", "-c", script, str(boot_id_path)]
    assert agent.start("--once", wrapper=wrapper).wait() == 0
    assert agent.fetch_text("engine.log") == "".join(lines)
    assert count_stored_bytes(agent) == sum(map(len, lines))
    assert [record["cause"] for record in agent.list_gap_records("engine.log")] == ["reboot"]


def test_copy_continues_a_log_without_a_capture(testbed):
    agent = Agent(open_route(testbed), FOLLOW_RULE.replace("}", ", capture = false}"))
    with (agent.spool / "engine.log").open("ab", buffering=0) as writer:
        writer.write(b"sent")
        agent.start()
        agent.wait_for_commit()
        assert agent.read_captures() == [b""]
        agent.run_control("pause")
        writer.write(b" unsent")
        (agent.spool / "engine.log.1").write_text("sent unsent")
        writer.truncate(0)
        agent.run_control("resume")
        wait_for_hashes(agent, [b"sent unsent"])
        assert count_stored_bytes(agent) == len("sent unsent")


@pytest.mark.parametrize("size", [2400, 100_000])
def test_log_that_regrows_at_once_with_the_same_bytes_is_a_new_version(testbed, size):
    agent = Agent(open_route(testbed), FOLLOW_RULE)
    agent.start()
    contents = [b"a" * (size + index) for index in range(3)]
    with (agent.spool / "engine.log").open("ab", buffering=0) as writer:
        for content in contents:
            writer.write(content)
            agent.wait_for_capture(content)
            writer.truncate(0)
        wait_for_hashes(agent, contents)


def test_lines_of_a_preallocated_log_are_committed_and_survive_a_truncation(testbed):
    agent = Agent(open_route(testbed), FOLLOW_RULE)
    agent.start()
    with (agent.spool / "engine.log").open("wb", buffering=0) as writer:
        os.posix_fallocate(writer.fileno(), 0, 1 << 20)
        for _ in range(3):
            writer.write(b"line\n")
            wait_until(lambda: count_stored_bytes(agent) == writer.tell(), "the commit")
        writer.truncate(0)
        wait_for_hashes(agent, [b"line\n" * 3])


def test_log_with_an_updated_header_and_its_copy_are_saved_once(testbed):
    agent = Agent(open_route(testbed), FOLLOW_RULE)
    path = agent.spool / "engine.log"
    with path.open("wb", buffering=0) as writer:
        writer.write(b"x" * 16 + os.urandom(4984))
        agent.start()
        agent.wait_for_commit()
        for _ in range(20):
            os.pwrite(writer.fileno(), b"%016d" % writer.tell(), 0)
            agent.wait_for_capture(path.read_bytes())
            writer.write(os.urandom(100_000))
        content = path.read_bytes()
        (agent.spool / "engine.log.1").write_bytes(content)
        writer.truncate(0)
        wait_for_hashes(agent, [content])
        wait_until(lambda: agent.list_files() == {"engine.log"}, "the removal of the copy")
        assert count_stored_bytes(agent) == 5000 + len(content)
        agent.wait_for_log('saved "engine.log.overwritten" ')
        assert agent.fetch_joined_versions("engine.log.overwritten") == "x" * 16


def test_database_that_is_cleared_repeatedly_is_saved_once(testbed):
    agent = Agent(open_route(testbed), FOLLOW_RULE)
    path = agent.spool / "engine.log"
    database = sqlite3.connect(path)
    database.executescript("pragma journal_mode=memory; pragma secure_delete=1;"
                           "create table events (value)")
    first_size = path.stat().st_size
    agent.start()
    agent.wait_for_commit()
    for _ in range(6):
        for statement, rows in (("insert into events values (?)", [(os.urandom(200),)] * 10_000),
                                ("delete from events", [()])):
            database.executemany(statement, rows)
            database.commit()
            agent.wait_for_capture(path.read_bytes())
    database.close()
    expected = (compute_sha256(path), path.stat().st_size)
    path.rename(agent.spool / "engine.log.1")
    agent.wait_until_empty()
    assert [version["sha256"] for version in list_log_versions(agent) if version["complete"]] == [
        expected[0]]
    [overwritten_size] = [version["committed_offset"] for version in agent.list_versions()
                          if version["name"] == "engine.log.overwritten"]
    assert overwritten_size <= expected[1]
    # Its first transaction can append before it updates the header.
    assert len(list_log_versions(agent)) == 2
    assert first_size + expected[1] <= count_stored_bytes(agent) <= 2 * expected[1]


def test_copies_continue_logs_without_o_append_after_a_restart(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true}]\n')
    contents = [os.urandom(500_000) for _ in range(12)]
    writers = [testbed.enter_context((agent.spool / f"unit{index:02}.log").open("wb", buffering=0))
               for index in range(len(contents))]
    agent.start()
    agent.run_control("pause")
    for writer, content in zip(writers, contents):
        writer.write(content)
        agent.wait_for_capture(content)
    assert agent.process.stop() == 0
    agent.start()
    agent.wait_for_log("scanned the spool")
    for writer, content in zip(writers, contents):
        with open(writer.name + ".1", "wb") as copy:
            copy.write(content)
        writer.truncate(0)
    agent.run_control("resume")
    wait_for_hashes(agent, contents)
    wait_until(lambda: len(agent.list_files()) == len(contents), "the removal of the copies")
    assert count_stored_bytes(agent) == sum(map(len, contents))


def rotate_while_stopped(testbed, options, lines):
    """Stops an agent after it has sent "sent". Rotates its log out of the spool after each line."""
    agent = Agent(open_route(testbed), FOLLOW_RULE)
    path = agent.spool / "engine.log"
    old_directory = testbed.make_path("old")
    old_directory.mkdir()
    config_path = testbed.make_path("logrotate.conf")
    config_path.write_text(f"{path} {{\nrotate 9\nolddir {old_directory}\n{options}\n}}\n")
    config_path.chmod(0o644)
    with path.open("ab", buffering=0) as writer:
        writer.write(b"sent")
        agent.start()
        agent.wait_for_commit()
        agent.process.stop()
    for line in lines:
        with path.open("ab") as writer:
            writer.write(line)
        run_checked([shutil.which("logrotate", path=SEARCH_PATH), "--force",
                     "--state", testbed.make_path("logrotate.state"), config_path])
    return agent, old_directory


@pytest.mark.parametrize("options", [
    "copytruncate", "copytruncate\ncompress", "renamecopy",
    "copytruncate\ncompress\ncompresscmd /usr/bin/xz\ncompressext .xz",
    "copytruncate\ncompress\ncompresscmd /usr/bin/zstd\ncompressext .zst"])
def test_copy_outside_the_spool_continues_a_log_after_a_stop(testbed, options):
    agent, old_directory = rotate_while_stopped(testbed, options, [b" unsent"])
    agent.start()
    agent.wait_for_log('saved "engine.log" ')
    assert agent.fetch_text("engine.log") == "sent unsent"
    assert count_stored_bytes(agent) == len("sent unsent")
    assert len(os.listdir(old_directory)) == 1


@pytest.mark.parametrize("options", ["copytruncate", "copytruncate\ncompress", "create"])
def test_generation_that_was_rotated_out_of_the_spool_unread_is_saved(testbed, options):
    agent, old_directory = rotate_while_stopped(testbed, options, [b" unsent", b"second", b"third"])
    agent.start()
    wait_for_hashes(agent, [b"sent unsent", b"second", b"third"])
    assert count_stored_bytes(agent) == len("sent unsent" "second" "third")
    assert len(os.listdir(old_directory)) == 3


@pytest.mark.parametrize("options", [[], ["--remove"], ["--zero"]])
def test_unsent_lines_survive_shred(testbed, options):
    agent = Agent(open_route(testbed), FOLLOW_RULE)
    agent.start()
    agent.run_control("pause")
    content = os.urandom(50_000).hex().encode()
    (agent.spool / "engine.log").write_bytes(content)
    agent.wait_for_capture(content)
    run_checked(["shred", *options, agent.spool / "engine.log"])
    agent.run_control("resume")
    wait_for_hashes(agent, [content])
    # The record of the emptied file is an upload of its own, and may complete first.
    sizes = wait_until(lambda: [record["size"] for record in agent.list_gap_records("engine.log")
                                if record["size"] > 0], "the gap record")
    assert sizes[0] == len(content)


@pytest.mark.parametrize("rotation", ["copytruncate", "renamecopy"])
def test_copy_continues_a_log_of_the_previous_release(testbed, rotation):
    agent = Agent(open_route(testbed), FOLLOW_RULE)
    new_binary, testbed.binary = testbed.binary, get_previous_binary()
    with (agent.spool / "engine.log").open("ab", buffering=0) as writer:
        writer.write(b"sent")
        agent.start()
        agent.wait_for_commit()
        agent.process.stop()
        testbed.binary = new_binary
        (agent.spool / "engine.log.1").write_text("sent unsent")
        writer.truncate(0)
    if rotation == "renamecopy":
        (agent.spool / "engine.log").unlink()
    agent.start()
    wait_for_hashes(agent, [b"sent unsent"])
    assert agent.fetch_text("engine.log") == "sent unsent"
    assert count_stored_bytes(agent) == len("sent unsent")


def test_update_of_a_large_log_survives_a_truncation(testbed):
    agent = Agent(open_route(testbed), FOLLOW_RULE)
    path = agent.spool / "engine.log"
    content = os.urandom(32 << 20)
    with path.open("wb", buffering=0) as writer:
        writer.write(content)
        agent.start()
        agent.wait_for_capture(content)
        # The agent sees the update and the append as one modification.
        with agent.suspend_process():
            os.pwrite(writer.fileno(), b"update", 30 << 20)
            writer.write(b"line")
        wait_until(lambda: any(capture.endswith(b"line") for capture in agent.read_captures()),
                   "the capture")
        time.sleep(0.25)  # The promised delay.
        expected_hash = compute_sha256(path)
        writer.truncate(0)
        agent.wait_for_log('saved "engine.log" ')
    assert expected_hash in agent.list_complete_hashes()
