"""Followed logs that only the agent's descriptor keeps."""

import hashlib
import os
import signal
import socket
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest

from harness import open_route, wait_until
from harness.agents import Agent
from harness.mounts import mount_ext4


class ServiceManager:
    """The file descriptor store of systemd."""

    # Moves the descriptors of the first argument to 3, 4 and so on, and runs the other arguments.
    LAUNCHER = """import fcntl, os, sys
copies = [fcntl.fcntl(int(word), fcntl.F_DUPFD_CLOEXEC, 100) for word in sys.argv[1].split()]
for word in sys.argv[1].split():
    os.close(int(word))
for index, descriptor in enumerate(copies):
    os.dup2(descriptor, 3 + index)
os.execve(sys.argv[2], sys.argv[2:], os.environ | {"LISTEN_PID": str(os.getpid())})"""

    def __init__(self, testbed):
        self.socket = testbed.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        self.socket.bind("")
        self.socket.setblocking(False)
        self.names = {}  # By descriptor.
        testbed.callback(lambda: [os.close(descriptor) for descriptor in self.names])

    def count_descriptors(self):
        with suppress(BlockingIOError):
            while True:
                message, descriptors, _, _ = socket.recv_fds(self.socket, 4096, 16)
                fields = dict(line.split("=") for line in message.decode().splitlines())
                if fields.get("FDSTORE") == "1":
                    self.names |= dict.fromkeys(descriptors, fields["FDNAME"])
                for descriptor, name in list(self.names.items()):
                    if fields.get("FDSTOREREMOVE") == "1" and name == fields["FDNAME"]:
                        os.close(descriptor)
                        del self.names[descriptor]
        return len(self.names)

    def has_log(self):
        """A log is stored together with its description."""
        return self.count_descriptors() == 2

    def start_agent(self, agent):
        variables = {"NOTIFY_SOCKET": "@" + self.socket.getsockname()[1:].decode(),
                     "LISTEN_FDS": str(self.count_descriptors()),
                     "LISTEN_FDNAMES": ":".join(self.names.values())}
        agent.start(wrapper=[sys.executable, "-c", self.LAUNCHER, " ".join(map(str, self.names))],
                    env=os.environ | variables, pass_fds=list(self.names))


def has_open_file(agent, path):
    for link in Path(f"/proc/{agent.process.popen.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if os.readlink(link) == str(path):
                return True
    return False


def has_capture(agent, size):
    return size in map(len, agent.read_captures())


def has_header_bytes(agent, expected):
    with suppress(FileNotFoundError):
        return any(expected in path.read_bytes() for path in agent.spool.glob(".haul-captures/*"))
    return False


def list_log_names(agent):
    return [version["name"] for version in agent.list_versions()
            if not version["name"].endswith(".gap")]


def check_backup_continues_log(agent, expected_content):
    expected_hash = hashlib.sha256(expected_content).hexdigest()
    wait_until(lambda: expected_hash in agent.list_complete_hashes(), "the complete log")
    assert list_log_names(agent) == ["engine.log"]
    wait_until(lambda: not list(agent.state_directory.rglob("*.deleted")), "the backup's removal")
    # Unlike rglob, os.walk tolerates the agent's concurrent removal of a directory.
    assert not [name for _, directories, files in os.walk(agent.spool)
                for name in directories + files if name.endswith(".deleted")]


def make_hiding_wrapper(directory):
    """A command prefix that makes `directory` empty, as ProtectHome= does."""
    return ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs "$0" && exec "$@"',
            str(directory)]


def make_agent_with_old_directory(testbed, is_ignored):
    agent = Agent(open_route(testbed), 'spool.ignore = ["old/"]\n'
                  'rule = [{pattern = "*.log", follow = true}]\n')
    old_directory = agent.spool / "old" if is_ignored else testbed.make_path("old")
    old_directory.mkdir()
    return agent, old_directory


def test_deleted_log_survives_a_clean_stop(testbed):
    agent = Agent(open_route(testbed), '[[rule]]\npattern = "*.log"\nfollow = true\n')
    path = agent.spool / "logs/engine.log"
    path.parent.mkdir()
    agent.start()
    with path.open("w") as writer:
        print("sent", file=writer, flush=True)
        wait_until(lambda: agent.fetch_text("logs/engine.log", "--partial"), "the first line")
        agent.run_control("pause")
        writer.write("unsent\n" * 400_000)
    expected = path.read_text()
    path.unlink()
    agent.process.popen.send_signal(signal.SIGTERM)
    assert agent.process.wait() == 0
    agent.start()
    agent.run_control("resume")
    agent.wait_until_empty()
    assert list_log_names(agent) == ["logs/engine.log"]
    is_equal = agent.fetch_joined_versions("logs/engine.log") == expected
    assert is_equal  # A difference of megabytes would take long to print.


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("has_sent_bytes", [False, True])
def test_deleted_log_has_a_capture_until_it_is_saved(testbed, is_killed, has_sent_bytes):
    agent = Agent(open_route(testbed), 'spool.rescan_interval = "1s"\n'
                  'rule = [{pattern = "*.log", follow = true}]\n')
    path = agent.spool / "engine.log"
    agent.start()
    if not has_sent_bytes:
        agent.run_control("pause")
    with path.open("w") as writer:
        expected = "first\n"
        print(expected, end="", file=writer, flush=True)
        wait_until(lambda: has_open_file(agent, path), "the agent's descriptor")
        if has_sent_bytes:
            wait_until(lambda: agent.fetch_text("engine.log", "--partial"), "the first line")
            agent.run_control("pause")
        path.unlink()
        for text in ("unsent\n" * 400_000, "last\n"):
            print(text, end="", file=writer, flush=True)
            expected += text
            wait_until(partial(has_capture, agent, len(expected)), "the capture")
    if is_killed:
        agent.process.popen.kill()
        agent.process.wait()
        agent.start()
    agent.run_control("resume")
    agent.wait_for_log('saved "')
    agent.wait_until_empty()
    assert list_log_names(agent) == ["engine.log"]
    is_equal = agent.fetch_joined_versions("engine.log") == expected
    assert is_equal


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("is_ignored", [False, True])
def test_log_that_is_moved_out_of_the_spool_survives_a_restart(testbed, signal_number, is_ignored):
    agent, old_directory = make_agent_with_old_directory(testbed, is_ignored)
    path = agent.spool / "engine.log"
    path.write_text("sent")
    agent.start()
    wait_until(lambda: agent.fetch_text("engine.log", "--partial"), "the first bytes")
    agent.run_control("pause")
    with path.open("a") as writer:
        writer.write(" unsent")
    moved_path = path.rename(old_directory / "engine.log.1")
    if signal_number == signal.SIGKILL:
        wait_until(partial(has_capture, agent, len("sent unsent")), "the capture")
    agent.process.popen.send_signal(signal_number)
    agent.process.wait()
    agent.start()
    agent.run_control("resume")
    agent.wait_for_log('saved "engine.log"')
    assert agent.fetch_joined_versions("engine.log") == moved_path.read_text() == "sent unsent"


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("is_ignored", [False, True])
def test_open_moved_log_is_followed_across_a_restart(testbed, signal_number, is_ignored):
    agent, old_directory = make_agent_with_old_directory(testbed, is_ignored)
    path = agent.spool / "engine.log"
    with path.open("wb", buffering=0) as writer:
        writer.write(b"first")
        agent.start()
        wait_until(lambda: agent.fetch_text("engine.log", "--partial"), "the first bytes")
        moved_path = path.rename(old_directory / "engine.log.1")
        if signal_number == signal.SIGKILL:
            wait_until(partial(has_header_bytes, agent, b"engine.log.1"), "the stored path")
        agent.process.popen.send_signal(signal_number)
        agent.process.wait()
        moved_path.rename(old_directory / "engine.log.2")
        path.write_text("next")
        writer.write(b" second")
        agent.start()
        wait_until(lambda: sorted(version["committed_offset"] for version in agent.list_versions())
                   == [len("next"), len("first second")], "the bytes of both logs")
        writer.write(b" last ")
    path.rename(agent.spool / "engine.log.1")
    wait_until(lambda: len(agent.list_complete_hashes()) == 2, "both complete versions")
    assert agent.fetch_joined_versions("engine.log") == "first second last next"
    assert len(agent.list_versions()) == 2
    assert (old_directory / "engine.log.2").exists()


@pytest.mark.privileged
@pytest.mark.parametrize("is_hidden", [False, True])
def test_open_log_that_is_moved_out_of_a_bind_mount_survives_a_restart(testbed, is_hidden):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true}]\n')
    # The search stays within this file system.
    mount_ext4(testbed, agent.spool)
    old_directory, agent.spool = agent.spool / "old/logs", agent.spool / "spool"
    old_directory.mkdir(parents=True)
    agent.spool.mkdir()
    path = agent.spool / "engine.log"
    with path.open("wb", buffering=0) as writer:
        writer.write(b"first")
        # As ReadWritePaths= does.
        agent.start(wrapper=["unshare", "--mount", "sh", "-c",
                             'mount --bind "$0" "$0" && exec "$@"', str(agent.spool)])
        wait_until(lambda: agent.fetch_text("engine.log", "--partial"), "the first bytes")
        path.rename(old_directory / "engine.log.1")
        assert agent.process.stop() == 0
        writer.write(b" last")
    wrapper = make_hiding_wrapper(old_directory) if is_hidden else []
    assert agent.start("--once", wrapper=wrapper).wait() == 0
    # The agent cannot read what was written beyond its reach while it was stopped, and says so.
    assert (agent.fetch_text("engine.log"), agent.list_gap_records("engine.log")) == (
        ("first", [{"size": 5, "cause": "agent_stop"}]) if is_hidden else ("first last", []))


@pytest.mark.parametrize("is_ignored", [False, True])
def test_log_that_is_rotated_out_of_the_spool_of_a_stopped_agent_is_saved(testbed, is_ignored):
    agent, old_directory = make_agent_with_old_directory(testbed, is_ignored)
    agent.start()
    with (agent.spool / "engine.log").open("wb", buffering=0) as writer:
        writer.write(b"sent")
        agent.wait_for_commit()
        assert agent.process.stop() == 0
        writer.write(b" unsent")
    os.rename(writer.name, old_directory / "engine.log.1")
    assert agent.start("--once").wait() == 0
    assert agent.fetch_text("engine.log") == "sent unsent"


def test_service_manager_keeps_an_open_moved_log_across_a_clean_stop(testbed):
    agent, old_directory = make_agent_with_old_directory(testbed, is_ignored=False)
    manager = ServiceManager(testbed)
    path = agent.spool / "engine.log"
    with path.open("wb", buffering=0) as writer:
        writer.write(b"first")
        manager.start_agent(agent)
        wait_until(manager.has_log, "the stored descriptor")
        path.rename(old_directory / "engine.log.1")
        assert agent.process.stop() == 0
        assert manager.count_descriptors() == 2
        manager.start_agent(agent)
        agent.wait_for_log("scanned the spool")
        writer.write(b" last")
    agent.wait_for_log('saved "engine.log"')
    assert agent.fetch_joined_versions("engine.log") == "first last"
    wait_until(lambda: manager.count_descriptors() == 0, "the release of the saved log")


def test_service_manager_keeps_an_empty_deleted_log(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true}]\n')
    manager = ServiceManager(testbed)
    with (agent.spool / "engine.log").open("wb", buffering=0) as writer:
        manager.start_agent(agent)
        wait_until(manager.has_log, "the stored descriptor")
        os.unlink(writer.name)
        assert agent.process.stop() == 0
        manager.start_agent(agent)
        agent.wait_for_log("scanned the spool")
        writer.write(b"content")
    wait_until(lambda: agent.fetch_text("engine.log") == "content", "the complete log")


@pytest.mark.privileged
def test_backup_of_a_deleted_log_is_removed_once_its_descriptor_returns(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true}]\n')
    mount_ext4(testbed, agent.spool)
    manager = ServiceManager(testbed)
    with (agent.spool / "engine.log").open("wb", buffering=0) as writer:
        writer.write(b"x" * 16_000_000)
        manager.start_agent(agent)
        wait_until(manager.has_log, "the stored descriptor")
        os.unlink(writer.name)
        for _ in range(2):
            assert agent.process.stop() == 0
            assert len(list(agent.state_directory.rglob("*.deleted"))) == 1
            manager.start_agent(agent)
            agent.wait_for_log("scanned the spool")
            assert not list(agent.state_directory.rglob("*.deleted"))
    agent.wait_for_log('saved "engine.log"')
    assert [(version["name"], version["committed_offset"])
            for version in agent.list_versions()] == [("engine.log", 16_000_000)]


@pytest.mark.privileged
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_service_manager_keeps_a_log_whose_blocks_a_reader_holds(testbed, signal_number):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true}]\n')
    for directory in (agent.spool, agent.state_directory):
        mount_ext4(testbed, directory)
    manager = ServiceManager(testbed)
    manager.start_agent(agent)
    agent.run_control("pause")
    with agent.add_file("engine.log", 16_000_000, age_s=0).open("rb") as reader:
        wait_until(manager.has_log, "the stored descriptor")
        agent.run_control("pause")  # Syncs the record.
        os.unlink(reader.name)
        agent.process.popen.send_signal(signal_number)
        agent.process.wait()
    manager.start_agent(agent)
    agent.run_control("resume")
    agent.wait_for_log('saved "engine.log"')
    assert agent.fetch_stored_hashes() == agent.hashes


def test_capture_of_a_deleted_log_has_every_committed_byte(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true}]\n')
    path = agent.spool / "engine.log"
    with path.open("wb", buffering=0) as writer:
        writer.write(b"line")
        agent.start()
        agent.wait_for_commit()
        path.unlink()
        wait_until(partial(has_capture, agent, writer.tell()), "the capture")
        for _ in range(4):
            writer.write(b"line")
            wait_until(lambda: len(agent.fetch_text("engine.log", "--partial")) == writer.tell(),
                       "the commit")
            assert has_capture(agent, writer.tell())
        agent.process.popen.kill()
        agent.process.wait()
    assert agent.start("--once").wait() == 0
    assert sorted((version["name"], version["complete"]) for version in agent.list_versions()) == [
        ("engine.log", True), ("engine.log.gap", True)]


@pytest.mark.parametrize("event", ["deletion", "capture", "rotation"])
def test_service_manager_keeps_the_log_of_a_killed_agent(testbed, event):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true}]\n')
    manager = ServiceManager(testbed)
    path = agent.spool / "engine.log"
    with path.open("wb", buffering=0) as writer:
        writer.write(b"sent")
        manager.start_agent(agent)
        wait_until(lambda: agent.fetch_text("engine.log", "--partial"), "the first bytes")
        # The update that stores this log also has the record number of the first one.
        (agent.spool / "other.log").write_text("other")
        wait_until(lambda: manager.count_descriptors() == 4, "the stored descriptors")
        agent.run_control("pause")
        writer.write(b" unsent")
        if event == "capture":
            path.unlink()
            wait_until(partial(has_capture, agent, len("sent unsent")), "the capture")
        agent.process.popen.kill()
        agent.process.wait()
        writer.write(b" last")
    if event == "rotation":
        path.rename(agent.spool / "engine.log.1")
    path.unlink(missing_ok=True)
    manager.start_agent(agent)
    agent.run_control("resume")
    agent.wait_for_log('saved "engine.log"')
    wait_until(lambda: agent.list_files() == {"other.log"} and manager.count_descriptors() == 2,
               "the release of the saved log")
    assert {version["name"] for version in agent.list_versions()} <= {"engine.log", "other.log"}
    assert agent.fetch_joined_versions("engine.log") == "sent unsent last"


@pytest.mark.privileged
def test_deleted_log_survives_a_clean_stop_without_space_for_a_copy(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true}]\n')
    mount_ext4(testbed, agent.spool)
    path = agent.spool / "engine.log"
    path.write_text("sent")
    agent.start()
    wait_until(lambda: agent.fetch_text("engine.log", "--partial"), "the first bytes")
    agent.run_control("pause")
    with path.open("ab") as writer:
        writer.write(os.urandom(16_000_000))
    expected_hash = hashlib.sha256(path.read_bytes()).hexdigest()
    path.unlink()
    assert agent.process.stop() == 0
    agent.start()
    agent.run_control("resume")
    agent.wait_until_empty()
    assert expected_hash in agent.list_complete_hashes()
    assert list_log_names(agent) == ["engine.log"]


@pytest.mark.privileged
@pytest.mark.parametrize("source", ["state_dir", "state_dir_at_second_start", "descriptor"])
def test_open_deleted_log_survives_a_clean_stop_without_space_for_a_copy(testbed, source):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true}]\n')
    mount_ext4(testbed, agent.spool)
    # The agent cannot reach the writer's descriptors, as with another user.
    start_agent = partial(agent.start, wrapper=make_hiding_wrapper(f"/proc/{os.getpid()}"))
    if source == "descriptor":
        mount_ext4(testbed, agent.state_directory)
        manager = ServiceManager(testbed)
        start_agent = partial(manager.start_agent, agent)
    path = agent.spool / "engine.log"
    with path.open("wb", buffering=0) as writer:
        writer.write(b"sent")
        start_agent()
        wait_until(lambda: agent.fetch_text("engine.log", "--partial"), "the first bytes")
        if source == "descriptor":
            wait_until(manager.has_log, "the stored descriptor")
        agent.run_control("pause")
        writer.write(os.urandom(16_000_000))
        expected_hash = hashlib.sha256(path.read_bytes()).hexdigest()
        path.unlink()
        assert agent.process.stop() == 0
        if source != "state_dir":
            start_agent()
            agent.wait_for_log("scanned the spool")
    if source == "state_dir_at_second_start":
        assert agent.process.stop() == 0
    if source != "descriptor":
        start_agent()
    agent.run_control("resume")
    wait_until(lambda: expected_hash in agent.list_complete_hashes(), "the complete log")
    if source != "state_dir_at_second_start":
        assert list_log_names(agent) == ["engine.log"]
    assert not list(agent.state_directory.rglob("*.deleted"))


@pytest.mark.privileged
@pytest.mark.parametrize("restart_signal", [None, signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("filler_size", [0, 12_000_000])
def test_backup_continues_its_log_while_the_capture_leaves_no_space(
        testbed, filler_size, restart_signal):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true}]\n')
    mount_ext4(testbed, agent.spool)
    path = agent.spool / "engine.log"
    content = os.urandom(16_000_000)
    captured_size = 8_000_000
    agent.start()
    agent.run_control("pause")
    with path.open("wb", buffering=0) as writer:
        writer.write(content[:captured_size])
        agent.wait_for_capture(content[:captured_size])
        with agent.suspend_process():
            writer.write(content[captured_size:])
            path.unlink()
        assert agent.process.stop() == 0
    [backup_path] = agent.state_directory.rglob("*.deleted")
    (agent.spool / "filler.tmp").write_bytes(bytes(filler_size))
    agent.start()
    agent.wait_for_log("stays in state_dir")
    if restart_signal:
        if filler_size > 0:
            wait_until(lambda: has_header_bytes(agent, backup_path.name.encode()),
                       "the backup's path in the capture header")
        else:
            wait_until(lambda: not backup_path.exists(), "the removal of the captured backup")
        agent.process.send_signal(restart_signal)
        agent.process.wait()
        agent.start()
    agent.run_control("resume")
    check_backup_continues_log(agent, content)


@pytest.mark.privileged
def test_backup_continues_its_complete_uncaptured_log_in_a_full_spool(testbed):
    agent = Agent(open_route(testbed),
                  'rule = [{pattern = "*.log", follow = true, capture = false}]\n')
    mount_ext4(testbed, agent.spool)
    path = agent.spool / "engine.log"
    content = b"sent"
    with path.open("wb", buffering=0) as writer:
        writer.write(content)
        agent.start()
        wait_until(lambda: agent.fetch_text("engine.log", "--partial"), "the first bytes")
        agent.run_control("pause")
        [capture_path] = agent.spool.glob(".haul-captures/" + "?" * 16)
        incomplete_header = capture_path.read_bytes()
        # Root may also fill the reserved blocks, so that the log's own blocks do not suffice.
        with suppress(OSError):
            (agent.spool / "filler.tmp").write_bytes(bytes(40_000_000))
        path.unlink()
    wait_until(lambda: capture_path.read_bytes() != incomplete_header, "the complete header")
    assert agent.process.stop() == 0
    agent.start()
    agent.wait_for_log("stays in state_dir")
    agent.run_control("resume")
    check_backup_continues_log(agent, content)


@pytest.mark.privileged
def test_backup_in_the_state_directory_is_saved_once_the_spool_has_space(testbed):
    agent = Agent(open_route(testbed))
    mount_ext4(testbed, agent.spool)
    filler = agent.spool / "filler.tmp"
    filler.write_bytes(bytes(20_000_000))
    content = os.urandom(10_000_000)
    (agent.state_directory / "deleted_logs").mkdir(parents=True)
    (agent.state_directory / "deleted_logs/.haul-removing-engine.log.0-12-0.deleted").write_bytes(
        content)
    agent.start()
    agent.wait_for_log("stays in state_dir")
    filler.unlink()
    wait_until(lambda: agent.list_complete_hashes() == [hashlib.sha256(content).hexdigest()],
               "the saved backup")


def test_deleted_log_that_is_closed_while_the_agent_is_stopped_has_a_gap_record(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true}]\n')
    agent.start()
    with (agent.spool / "engine.log").open("wb", buffering=0) as writer:
        writer.write(b"first")
        agent.wait_for_commit()
        os.unlink(writer.name)
        agent.process.stop()
        writer.write(b" last")
    assert agent.start("--once").wait() == 0
    assert agent.fetch_text("engine.log") == "first"
    assert agent.list_gap_records("engine.log") == [{"size": 5, "cause": "agent_stop"}]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("has_manager", [False, True])
def test_open_deleted_log_is_followed_across_restarts(testbed, signal_number, has_manager):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true}]\n')
    manager = ServiceManager(testbed)
    start_agent = partial(manager.start_agent, agent) if has_manager else agent.start
    path = agent.spool / "engine.log"
    with path.open("wb", buffering=0) as writer:
        writer.write(b"first")
        start_agent()
        wait_until(lambda: agent.fetch_text("engine.log", "--partial"), "the first bytes")
        if has_manager:
            wait_until(manager.has_log, "the stored descriptor")
        path.unlink()
        for content in (b" second", b" last"):
            agent.process.popen.send_signal(signal_number)
            agent.process.wait()
            start_agent()
            agent.wait_for_log("scanned the spool")
            writer.write(content)
            wait_until(partial(has_capture, agent, writer.tell()), "the capture")
    wait_until(agent.list_complete_hashes, "the complete version")
    assert agent.fetch_joined_versions("engine.log") == "first second last"
    wait_until(lambda: not any(agent.spool.iterdir()) and manager.count_descriptors() == 0,
               "the release of the saved log")
    assert [version["name"] for version in agent.list_versions()] == ["engine.log"]


def test_captures_keep_the_name_and_order_of_logs_whose_directory_is_deleted(testbed):
    agent = Agent(open_route(testbed), 'spool.ignore = ["*.log.*"]\n'
                  'rule = [{pattern = "*.log", follow = true}]\n')
    path = agent.spool / "trip/engine.log"
    path.parent.mkdir()
    agent.start()
    agent.run_control("pause")
    contents = ["header" * 400 + str(generation) for generation in range(4)]
    for content in contents:
        path.write_text(content)
        agent.wait_for_capture(content.encode())
        path.unlink()
    path.parent.rename(testbed.make_path("removed"))
    assert agent.process.stop() == 0
    agent.start()
    agent.run_control("resume")
    agent.wait_until_empty()
    assert agent.fetch_joined_versions("trip/engine.log") == "".join(contents)


@pytest.mark.parametrize("name", ["engine.log", "e" * 240 + ".log"], ids=["short", "long"])
def test_capture_has_the_name_and_the_rule_of_its_log(testbed, name):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true},\n'
                  '        {pattern = "*", on_request = true}]\n')
    path = agent.spool / name
    path.write_text("first second")
    agent.start()
    wait_until(lambda: agent.fetch_text(name, "--partial"), "the first line")
    with path.open("a"):
        path.unlink()
        assert agent.process.stop() == 0
    agent.start()
    agent.wait_until_empty()
    assert agent.fetch_text(name) == "first second"
    assert agent.list_gap_records(name) == [{"size": 12, "cause": "agent_stop"}]


def test_file_with_the_prefix_of_a_backup_keeps_its_name(testbed):
    agent = Agent(open_route(testbed))
    agent.add_file(".haul-removing-clip", 1000)
    agent.start()
    agent.wait_until_empty()
    assert [version["name"] for version in agent.list_versions()] == [".haul-removing-clip"]


@pytest.mark.parametrize("prefix", ["", "incomplete-"])
def test_restored_backup_without_a_record_has_the_rule_of_its_log(testbed, prefix):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "can-1.log", follow = true},\n'
                  '        {pattern = "*", on_request = true}]\n')
    name = f"{prefix}can-1.log.0-1-2.deleted"
    (agent.spool / f".haul-removing-{name}").write_text("content")
    agent.start()
    wait_until(lambda: agent.fetch_text(name) == "content", "the upload")


def test_capture_has_the_rule_of_the_last_path_of_its_log(testbed):
    rules = ('rule = [{pattern = "incidents/*", priority = 9},\n'
             '        {pattern = "*.log", follow = true, expendable = true}]\n')
    agent = Agent(open_route(testbed), rules)

    def has_priority():
        return any(entry["priority"] == 9 and entry["file_count"]
                   for entry in agent.run_control()["classes"])

    (agent.spool / "incidents").mkdir()
    path = agent.spool / "engine.log"
    path.write_text("first second")
    agent.start()
    wait_until(lambda: agent.fetch_text("engine.log", "--partial"), "the first line")
    agent.run_control("pause")
    path = path.rename(agent.spool / "incidents/engine.log")
    wait_until(has_priority, "the rule of the new path")
    path.unlink()
    assert agent.process.stop() == 0
    agent.config_path.write_text('spool.min_free_space = "1000TB"\n' + rules)
    agent.start()
    wait_until(has_priority, "the rule of the capture")
    agent.run_control("resume")
    agent.wait_for_log('saved "engine.log')


@pytest.mark.parametrize("is_renamed", [False, True])
def test_once_exits_while_a_log_grows(testbed, is_renamed):
    paths = [{"name": "a", "rate_mbit": 8, "rtt_ms": 30 if is_renamed else 700}]
    agent = Agent(open_route(testbed, "udp", {"paths": paths}),
                  'rule = [{pattern = "*.log", follow = true}]\n')
    path = agent.spool / "engine.log"
    path.write_text("first\n")

    def append_line():
        with path.open("a") as writer:
            return writer.write("line\n")

    agent.start("--once")
    wait_until(lambda: append_line() and agent.fetch_text("engine.log", "--partial"), "a commit")
    if is_renamed:
        path = path.rename(agent.spool / "trip.log")
    wait_until(lambda: append_line() and agent.process.popen.poll() is not None, "the exit")
    assert agent.process.wait() == 0


def test_once_keeps_sending_a_deleted_log_that_grows(testbed):
    paths = [{"name": "a", "rate_mbit": 8, "rtt_ms": 700}]
    agent = Agent(open_route(testbed, "udp", {"paths": paths}),
                  'spool.settle_time = "1s"\nrule = [{pattern = "*.log", follow = true}]\n')
    path = agent.spool / "engine.log"
    with path.open("wb", buffering=0) as writer:
        writer.write(b"first")
        agent.start("--once")
        wait_until(lambda: has_open_file(agent, path), "the agent's descriptor")
        # The link needs 15 s for these bytes, so the log is never idle.
        writer.write(os.urandom(15_000_000))
        path.unlink()
        for _ in range(100):
            writer.write(b"line")
            time.sleep(0.1)
        expected_size = writer.tell()
    assert agent.process.wait() == 0
    assert [(version["committed_offset"], version["complete"])
            for version in agent.list_versions()] == [(expected_size, True)]


def test_once_waits_for_a_closed_rotated_log(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", follow = true}]\n')
    path = agent.spool / "engine.log"
    path.write_text("first")
    agent.start()
    wait_until(lambda: agent.fetch_text("engine.log", "--partial"), "the first line")
    assert agent.process.stop() == 0
    path.rename(agent.spool / "engine.log.1")
    agent.add_file("engine.log", 1000, age_s=7200)
    assert agent.start("--once").wait() == 0
    assert "no longer wait" not in agent.process.read_stderr()
    assert [(version["name"], version["complete"]) for version in agent.list_versions()] == [
        ("engine.log", True)] * 2
