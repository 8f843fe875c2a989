"""`haul agent` and the files of its spool: what is uploaded, and what is removed when."""

import glob
import hashlib
import os
import random
import signal
import struct
import time

import pytest

from harness import compute_sha256, open_route, wait_until
from harness.agents import Agent
from harness.releases import get_previous_binary

SLOW_WORKLOAD = {"paths": [{"name": "a", "rate_mbit": 12}, {"name": "b", "rate_mbit": 6}]}
QUARANTINE = ".haul-removing.7c41e9b2"
SHORT_SETTLE_TIME = '[spool]\nsettle_time = "200ms"\n'


def inject_fault(system_calls, action):
    """Returns a wrapper. LeakSanitizer does not work under strace."""
    return ["strace", "-f", "-o", os.devnull, "-E", "ASAN_OPTIONS=detect_leaks=0",
            "-e", f"inject={system_calls}:{action}"]


def test_saves_and_deletes_files_with_unusual_names(testbed, network):
    agent = Agent(open_route(testbed, network))
    names = ["empty", "with space", "new\nline", "-dash", os.fsdecode(b"latin\xe9\xff"), "n" * 255,
             ".hidden", "a/b/c/nested", "a/*[glob]"]
    for index, name in enumerate(names):
        agent.add_file(name, index * 70_001)
    assert agent.start("--once").wait() == 0, agent.process.describe()
    assert agent.list_files() == set()
    assert agent.fetch_stored_hashes() == agent.hashes


def test_leaves_links_special_files_and_ignored_names(testbed):
    agent = Agent(open_route(testbed))
    outside = testbed.directory / "outside"
    outside.mkdir()
    (outside / "secret").write_text("secret")
    (agent.spool / "file_link").symlink_to(outside / "secret")
    (agent.spool / "directory_link").symlink_to(outside)
    os.mkfifo(agent.spool / "fifo")
    (agent.spool / "download.part").write_text("unfinished")
    agent.add_file("real", 1000)
    assert agent.start("--once").wait() == 0, agent.process.describe()
    assert agent.list_complete_hashes() == [agent.hashes["real"]]
    assert set(os.listdir(agent.spool)) == {"file_link", "directory_link", "fifo", "download.part"}
    assert (outside / "secret").read_text() == "secret"


@pytest.mark.threaded
def test_notices_new_files_and_directories_without_a_rescan(testbed):
    agent = Agent(open_route(testbed), SHORT_SETTLE_TIME + 'rescan_interval = "1h"\n')
    agent.start()
    agent.wait_for_log("watches")
    for name in ("first", "new/directory/second", "new/directory/third"):
        agent.add_file(name, 50_000, age_s=0)
        agent.wait_until_empty()
    (agent.spool / "new").rename(agent.spool / "renamed")
    agent.add_file("renamed/directory/fourth", 50_000)
    agent.wait_until_empty()
    assert agent.fetch_stored_hashes() == agent.hashes
    assert agent.process.stop() == 0


def test_waits_for_a_silent_writer_to_close_its_file(testbed):
    agent = Agent(open_route(testbed), SHORT_SETTLE_TIME)
    with (agent.spool / "log").open("wb", buffering=0) as writer:
        writer.write(b"first half, ")
        agent.add_file("other", 1000)
        assert agent.start("--once").wait() == 0, agent.process.describe()
        assert "skipped 1 files" in agent.process.read_stderr()
        agent.start()
        time.sleep(1.5)
        assert agent.list_files() == {"log"}
        writer.write(b"second half")
    agent.wait_until_empty()
    assert agent.list_complete_hashes() == sorted(
        [agent.hashes["other"], hashlib.sha256(b"first half, second half").hexdigest()])


def grow_file(path):
    with path.open("ab") as file:
        file.write(b"more")


def overwrite_keeping_the_time(path):
    status = path.stat()
    with path.open("r+b") as file:
        file.write(b"other")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def replace_file(path):
    path.with_suffix(".tmp").write_bytes(b"replacement" * 1000)
    path.with_suffix(".tmp").rename(path)


@pytest.mark.parametrize("change_file", [
    grow_file, lambda path: os.truncate(path, 100_000), overwrite_keeping_the_time, replace_file,
    os.unlink], ids=["grow", "shrink", "overwrite", "replace", "delete"])
def test_stores_only_the_new_version_of_a_file_that_changes_mid_upload(testbed, change_file):
    agent = Agent(open_route(testbed, "udp", SLOW_WORKLOAD), SHORT_SETTLE_TIME)
    path = agent.add_file("changing", 8_000_000, age_s=120)
    agent.add_file("other", 100_000)
    agent.start("--once")
    agent.wait_for_commit()
    agent.process.send_signal(signal.SIGSTOP)
    change_file(path)
    expected = [agent.hashes["other"]] + ([compute_sha256(path)] if path.exists() else [])
    agent.process.send_signal(signal.SIGCONT)
    assert agent.process.wait() == 0, agent.process.describe()
    assert agent.list_files() == set()
    assert agent.list_complete_hashes() == sorted(expected)


@pytest.mark.parametrize("damaged_files", ["journal.0", "journal.1", "journal.*"])
def test_loses_and_duplicates_nothing_when_killed_repeatedly(testbed, damaged_files):
    """Only the loss of both copies of the state lets a file be saved as a second version."""
    agent = Agent(open_route(testbed, "udp", {"paths": [{"name": "a", "rate_mbit": 100}]}))
    generator = random.Random(1)
    for index in range(300):
        agent.add_file(f"{index % 7}/{index}", generator.choice([10, 5000, 400_000]))
    for state_content in (None, b"", b"corrupt", None, None):
        for path in agent.state_directory.glob(damaged_files) if state_content is not None else []:
            path.write_bytes(state_content)
        agent.start()
        agent.process.wait_while_running(
            lambda: "saved" in agent.process.read_stderr() or not agent.list_files(), "a file")
        time.sleep(generator.uniform(0, 0.2))
        agent.process.kill()
    assert agent.start("--once").wait() == 0, agent.process.describe()
    assert agent.list_files() == set()
    hashes = agent.list_complete_hashes()
    assert set(hashes) == set(agent.hashes.values())
    assert len(hashes) == len(agent.hashes) or damaged_files == "journal.*"


def test_file_keeps_its_completion_when_the_agent_dies_during_its_removal(testbed):
    agent = Agent(open_route(testbed))
    for system_call in ("renameat,renameat2", "unlinkat"):
        # In the spool's root, the filter would also match the quarantine's own removal.
        name = f"logs/{system_call}"
        agent.add_file(name, 1000)
        agent.start(wrapper=[*inject_fault(system_call, "signal=KILL"),
                             "--trace-path", agent.spool / "logs" / QUARANTINE]).wait()
        versions = agent.list_versions()
        assert versions[-1]["name"] == name and agent.list_files()
        assert agent.start("--once").wait() == 0, agent.process.describe()
        assert agent.list_versions() == versions and not agent.list_files()


def test_file_that_a_released_agent_left_in_its_quarantine_is_saved_once(testbed):
    agent = Agent(open_route(testbed))
    agent.add_file("logs/clip", 1000)
    current_binary, testbed.binary = testbed.binary, get_previous_binary()
    agent.start(wrapper=[*inject_fault("unlinkat", "signal=KILL"),
                         "--trace-path", agent.spool / "logs/.haul-removing"]).wait()
    testbed.binary = current_binary
    assert agent.list_files() == {"logs/.haul-removing/clip"}
    assert agent.start("--once").wait() == 0, agent.process.describe()
    assert [version["name"] for version in agent.list_versions()] == ["logs/clip"]
    assert not agent.list_files()


def test_works_without_rename_noreplace(testbed):
    agent = Agent(open_route(testbed), '[spool]\nsaved_dir = "saved"\n')
    for suffix in ("", ".1"):
        agent.add_file("engine", 1000)
        agent.start("--once", wrapper=inject_fault("renameat2", "error=EINVAL"))
        assert agent.process.wait() == 0, agent.process.describe()
        assert compute_sha256(testbed.directory / f"saved/engine{suffix}") == agent.hashes["engine"]


def test_names_the_minimum_kernel(testbed):
    agent = Agent(open_route(testbed))
    assert agent.start(wrapper=inject_fault("openat2", "error=ENOSYS")).wait() == 2
    assert "Linux 5.6" in agent.process.read_stderr()


@pytest.mark.parametrize("pattern, exit_code", [
    ("keep/", 0), ("/keep", 0), ("./keep/*", 0), ("SPOOL/keep/*", 2), ("*.{db,cfg}", 0),
    ("*.@(db|cfg)", 2)])
def test_ignore_pattern_protects_its_file_or_is_refused(testbed, pattern, exit_code):
    agent = Agent(open_route(testbed))
    pattern = pattern.replace("SPOOL", str(agent.spool))
    agent.config_path.write_text(f'[spool]\nignore = ["{pattern}"]\n')
    agent.add_file("keep/recorder.db", 100)
    assert agent.start("--once").wait() == exit_code, agent.process.describe()
    assert agent.list_files() == {"keep/recorder.db"}


@pytest.mark.skipif("HAUL_BINARY" in os.environ, reason="sanitizers allow no preloaded library")
@pytest.mark.parametrize("config, remaining_files", [
    ("", {"new.tmp"}), ('[spool]\nignore = ["*.tmp"]\n', {"new.tmp", "old.tmp"})])
def test_saves_an_abandoned_temporary_file_unless_it_is_listed(testbed, config, remaining_files):
    agent = Agent(open_route(testbed), config)
    agent.add_file("old.tmp", 100, age_s=86_400)
    environment = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                   "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                   "NO_FAKE_STAT": "1"}
    # The hour counts from the first run that has a server's time.
    for offset_s in (0, 0, 3400, 3800, 3800):
        if offset_s == 3400:
            agent.add_file("new.tmp", 100, age_s=86_400)
        assert agent.route.server.process.stop() == 0
        with pytest.MonkeyPatch.context() as patch:
            for name, value in (environment | {"FAKETIME": f"+{offset_s}"}).items():
                patch.setenv(name, value)
            agent.route.server.start()
            assert agent.start("--once").wait() == 0, agent.process.describe()
        assert offset_s > 3600 or "old.tmp" in agent.list_files()
    assert agent.list_files() == remaining_files


def test_resumes_a_partial_upload_of_format_1(testbed):
    """Release 0.1 keyed an upload by its content, as `haul send` still does."""
    agent = Agent(open_route(testbed, "udp", SLOW_WORKLOAD))
    sender = agent.route.start_send(agent.add_file("video", 6_000_000))
    sender.wait_for_event("committed", lambda event: event["committed_offset"] > 3_000_000)
    sender.kill()
    agent.state_directory.mkdir()
    envelope = struct.pack(">IQI?qI", 1, 1, 13, False, 0, 0)
    (agent.state_directory / "state.0").write_bytes(
        envelope + hashlib.sha256(envelope + bytes(32)).digest())
    agent.start()
    agent.wait_until_empty()
    assert sum(agent.get_link_bytes().values()) < 4_000_000
    assert [version["sha256"] for version in agent.list_versions()] == [agent.hashes["video"]]
    assert "damaged" not in agent.process.read_stderr()


def test_recovers_a_file_whose_removal_was_interrupted(testbed):
    agent = Agent(open_route(testbed), SHORT_SETTLE_TIME)
    agent.add_file(f"logs/{QUARANTINE}/interrupted", 1000)
    agent.hashes["logs/interrupted"] = agent.hashes.pop(f"logs/{QUARANTINE}/interrupted")
    assert agent.start("--once").wait() == 0, agent.process.describe()
    assert os.listdir(agent.spool / "logs") == []
    assert agent.fetch_stored_hashes() == agent.hashes


def test_scan_restores_only_prefixed_names_with_a_valid_checksum(testbed):
    agent = Agent(open_route(testbed))
    checksum = hashlib.sha256(b"clip").hexdigest()[:8]
    for name in (".haul-removing", f".haul-removing-clip.{checksum}",
                 f".haul-removing-other.{checksum}", ".haul-removing-trip/clip"):
        agent.add_file(name, 1000)
    agent.hashes["clip"] = agent.hashes.pop(f".haul-removing-clip.{checksum}")
    assert agent.start("--once").wait() == 0
    assert agent.fetch_stored_hashes() == agent.hashes
    assert not agent.list_files()


def test_file_in_a_directory_with_the_quarantine_name_keeps_its_path(testbed):
    agent = Agent(open_route(testbed))
    agent.add_file(".haul-removing/clip", 1000)
    agent.start("--once").wait()
    assert [version["name"] for version in agent.list_versions()] == [".haul-removing/clip"]


def test_file_with_the_quarantine_name_is_uploaded_and_blocks_no_removal(testbed):
    agent = Agent(open_route(testbed), SHORT_SETTLE_TIME)
    for name in (f"file/{QUARANTINE}", "file/clip", "link/clip"):
        agent.add_file(name, 1000)
    (agent.spool / "link" / QUARANTINE).symlink_to("absent")
    assert agent.start("--once").wait() == 0, agent.process.describe()
    assert agent.fetch_stored_hashes() == agent.hashes
    assert os.listdir(agent.spool / "file") == []
    assert os.listdir(agent.spool / "link") == [QUARANTINE]


def test_moves_saved_files_without_replacing_one(testbed):
    agent = Agent(open_route(testbed), '[spool]\nsaved_dir = "saved"\n')
    for suffix in ("", ".1"):
        agent.add_file("logs/engine", 1000)
        assert agent.start("--once").wait() == 0, agent.process.describe()
        assert agent.list_files() == set()
        moved_path = testbed.directory / "saved" / "logs" / f"engine{suffix}"
        assert compute_sha256(moved_path) == agent.hashes["logs/engine"]


def test_keeps_a_saved_file_that_it_cannot_move_and_uploads_it_once(testbed):
    agent = Agent(open_route(testbed), SHORT_SETTLE_TIME + 'saved_dir = "not-a-directory"\n')
    (testbed.directory / "not-a-directory").touch()
    agent.add_file("engine", 1000)
    assert agent.start("--once").wait() == 1
    assert '"engine" is saved but stays in the spool' in agent.process.read_stderr()
    assert agent.process.read_stderr().count('saved "engine"') == 1
    assert agent.list_files() == {"engine"}


def test_keeps_files_when_the_server_is_not_trusted(testbed):
    route = open_route(testbed)
    foreign_ca, credentials = testbed.directory / "foreign-ca", testbed.directory / "foreign"
    testbed.run_haul("credentials", "init", "--dir", foreign_ca)
    testbed.run_haul("credentials", "issue", "--dir", foreign_ca, "--role", "truck",
                     "--name", "truck-1", "--output", credentials)
    agent = Agent(route, credentials=credentials)
    for index in range(20):
        agent.add_file(str(index), 1000)
    assert agent.start("--once").wait() == 1
    assert "certificate" in agent.process.read_stderr()
    assert agent.list_files() == set(agent.hashes)


def test_pauses_across_a_restart_and_resumes(testbed):
    agent = Agent(open_route(testbed))
    agent.start()
    assert agent.run_control("pause")["paused"]
    agent.process.kill()
    agent.add_file("waiting", 1000)
    agent.start()
    wait_until(lambda: agent.run_control()["backlog_file_count"] == 1, "the scan")
    time.sleep(1)
    text = testbed.run_haul("agent", "status", "--state-dir", agent.state_directory).stdout
    assert "truck truck-1: paused" in text and "backlog: 1 file, 1.0 kB" in text
    assert not agent.run_control("resume")["paused"]
    agent.wait_until_empty()
    assert agent.process.stop() == 0
    result = testbed.run_haul("agent", "status", "--state-dir", agent.state_directory)
    assert result.returncode == 75


def test_reloads_a_valid_configuration_and_keeps_running_on_an_invalid_one(testbed):
    agent = Agent(open_route(testbed), '[spool]\nignore = ["*.log"]\n')
    agent.add_file("engine.log", 1000)
    agent.start()
    agent.wait_for_log("watches")
    agent.config_path.write_text("[spool]\nignroe = []\n")
    agent.process.send_signal(signal.SIGHUP)
    agent.wait_for_log("keeping the previous configuration")
    assert agent.list_files() == {"engine.log"}
    agent.config_path.write_text("[spool]\nignore = []\n")
    agent.process.send_signal(signal.SIGHUP)
    agent.wait_until_empty()
    assert agent.fetch_stored_hashes() == agent.hashes


def test_refuses_unsafe_directories(testbed):
    agent = Agent(open_route(testbed))
    first_process = agent.start()
    agent.wait_for_log("watches")
    assert agent.start().wait() == 2
    assert "another agent uses" in agent.process.read_stderr()
    first_process.stop()
    agent.state_directory = agent.spool / "state"
    assert agent.start().wait() == 2
    assert "must lie outside the spool" in agent.process.read_stderr()
    agent.spool = testbed.directory / "missing"
    assert agent.start().wait() == 2
    assert "cannot open the spool directory" in agent.process.read_stderr()


def test_once_saves_a_spool_of_many_times_the_file_limit(testbed):
    agent = Agent(open_route(testbed), "[spool]\nmax_files = 3\n")
    for index in range(20):
        agent.add_file(f"{index}.log", 100)
    assert agent.start("--once").wait() == 0, agent.process.describe()
    assert agent.list_files() == set()
    assert agent.list_complete_hashes() == sorted(agent.hashes.values())
    assert agent.process.read_stderr().count("more than max_files=3 files") == 1


def test_scans_again_as_soon_as_the_file_limit_allows(testbed):
    agent = Agent(open_route(testbed), '[spool]\nmax_files = 3\nrescan_interval = "1h"\n')
    for index in range(10):
        agent.add_file(f"{index}.log", 100)
    agent.start()
    agent.wait_until_empty()
    assert agent.list_complete_hashes() == sorted(agent.hashes.values())


def test_once_fails_when_open_files_fill_the_file_limit(testbed):
    agent = Agent(open_route(testbed), SHORT_SETTLE_TIME + "max_files = 1\n")
    with agent.add_file("first", 100).open("ab"), agent.add_file("second", 100).open("ab"):
        assert agent.start("--once").wait() == 75, agent.process.describe()
    assert "files beyond max_files=1 are left" in agent.process.read_stderr()
    assert agent.list_files() == {"first", "second"}


@pytest.mark.parametrize("pattern", ["./video/*", "**/video/*", "*.{mp4,mkv}", "/video/", "video"])
def test_rules_and_requests_take_the_same_patterns(testbed, pattern):
    agent = Agent(open_route(testbed), f'rule = [{{pattern = "{pattern}", on_request = true}}]\n')
    for name in ("video/clip.mp4", "notes.txt"):
        agent.add_file(name, 100)
    assert agent.start("--once").wait() == 0, agent.process.describe()
    assert agent.list_files() == {"video/clip.mp4"}
    agent.start()
    result = agent.route.server.run_admin("request", "--truck", "truck-1", "--wait",
                                          pattern.lstrip("/"))
    assert result.returncode == 0, result.stderr
    assert agent.fetch_stored_hashes() == agent.hashes


@pytest.mark.parametrize("pattern, expected_error", [
    ("SPOOL/video/*", "must be relative"), ("!*.log", "negates"), ("*.mp4,*.mkv", "is a list")])
def test_rule_pattern_that_would_match_nothing_is_refused(testbed, pattern, expected_error):
    agent = Agent(open_route(testbed))
    pattern = pattern.replace("SPOOL", str(agent.spool))
    agent.config_path.write_text(f'rule = [{{pattern = "{pattern}", on_request = true}}]\n')
    assert agent.start("--once").wait() == 2
    assert pattern in agent.process.read_stderr() and expected_error in agent.process.read_stderr()
