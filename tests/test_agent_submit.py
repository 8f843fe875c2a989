"""`haul agent submit` and `drain`, their library functions, and `rule.max_age`."""

import concurrent.futures
import ctypes
import fcntl
import json
import os
import re
import shutil
import stat
import tempfile
import time
from pathlib import Path

import pytest

from harness import open_route, wait_until
from harness.agents import Agent
from harness.export_checks import make_config, wait_for_eviction
from harness.export_targets import BUCKET, PREFIX, WebhookReceiver
from harness.files import write_random_file
from harness.ingest_tier import IngestTier
from test_fleet_control import ON_REQUEST, make_agent

LABELS = {"Trip": "T-991", "note": 'a,b "ö" <i> 5%'}
LABEL_ARGUMENTS = [f"--label={key}={value}" for key, value in LABELS.items()]
UNMETERED_ONLY = '[[rule]]\npattern = "*.raw"\nlinks = "unmetered_only"\n'
STAGED_FILE_NAME = ".haul-submission"
FOLLOW = '[[rule]]\npattern = "*.log"\nfollow = true\n'


class SubmitOptions(ctypes.Structure):
    _fields_ = [("name", ctypes.c_char_p), ("labels", ctypes.POINTER(ctypes.c_char_p)),
                ("priority", ctypes.POINTER(ctypes.c_int)), ("should_wait", ctypes.c_bool),
                ("timeout_ms", ctypes.c_uint32)]


def start_agent(testbed, config="", workload=None):
    agent = Agent(open_route(testbed, "udp", workload), config)
    agent.start()
    agent.wait_for_log("scanned the spool")
    return agent


def make_file(agent, size=1000, directory=None):
    path = agent.route.testbed.make_path("file")
    path = Path(directory, path.name) if directory else path
    return path, write_random_file(path, size, hash(path))


def call_agent(agent, command, *arguments):
    return agent.route.testbed.run_haul("agent", command, "--state-dir", agent.state_directory,
                                        *arguments)


@pytest.mark.threaded
def test_labels_reach_the_list_the_webhook_the_object_and_a_rebuild(testbed, s3):
    webhook = WebhookReceiver(testbed)
    tier = IngestTier(testbed, make_config(s3, webhook=webhook), 3)
    agent = make_agent(tier, "")
    agent.start()
    agent.wait_for_log("scanned the spool")
    path, sha256 = make_file(agent)
    result = call_agent(agent, "submit", path, "--name=trips/a.tmp", *LABEL_ARGUMENTS, "--wait")
    assert result.returncode == 0 and not path.exists(), result.stderr
    [version] = agent.list_versions()
    assert (version["name"], version["sha256"], version["complete"], version["labels"]) == (
        "trips/a.tmp", sha256, True, LABELS)
    [event] = wait_until(lambda: webhook.accepted_events, "the event")
    assert event["labels"] == LABELS
    header = s3.client.head_object(Bucket=BUCKET, Key=PREFIX + event["export_key"])
    assert {name.lower(): value for name, value in header["Metadata"].items()
            if name.lower().startswith("label-")} == {
        "label-trip": "T-991", "label-note": 'a,b%20"%C3%B6"%20<i>%205%25'}
    wait_for_eviction(tier)
    tier.kill()
    for server in tier.servers:
        shutil.rmtree(server.data_directory)
    tier.start()
    wait_until(lambda: tier.servers[0].run_admin("list").returncode == 0, "the rebuilt index")
    for label, count in (("Trip=T-991", 1), ("Trip=other", 0)):
        result = tier.servers[0].run_admin("list", "--json", "--label", label)
        assert (result.returncode, len(result.stdout.splitlines())) == (0, count)


@pytest.mark.parametrize("source_root", [None, "/dev/shm"])
def test_a_submission_survives_a_kill_and_labels_only_its_own_file(testbed, source_root):
    agent = start_agent(testbed, FOLLOW)
    agent.run_control("pause")
    directory = source_root and testbed.enter_context(tempfile.TemporaryDirectory(dir=source_root))
    (path, sha256), (second_path, _) = (make_file(agent, 300_000, directory) for _ in range(2))
    os.utime(path, (1_700_000_000,) * 2)
    result = call_agent(agent, "submit", path, "--name=a.log", *LABEL_ARGUMENTS, "--priority=7",
                        "--wait", "--timeout=1500ms")
    assert result.returncode == 75 and "paused" in result.stderr and not path.exists()
    result = call_agent(agent, "submit", second_path, "--name=a.log", "--label=other=1")
    assert result.returncode == 75 and second_path.exists()
    agent.process.kill()
    assert call_agent(agent, "submit", second_path).returncode == 75 and second_path.exists()
    agent.start()
    wait_until(lambda: [entry["priority"] for entry in agent.run_control()["classes"]
                        if entry["file_count"]] == [7], "the priority")
    agent.run_control("resume")
    assert call_agent(agent, "submit", second_path, "--name=a.log", "--wait").returncode == 0
    first, second = agent.list_versions()
    assert (first["sha256"], first["labels"], second["labels"]) == (sha256, LABELS, {})
    assert first["modification_time"] == "2023-11-14T22:13:20Z"
    agent.wait_until_empty()


def test_concurrent_submissions_keep_their_own_labels(testbed):
    agent = start_agent(testbed)
    files = [make_file(agent, 100) for _ in range(24)]
    for path, _ in files:
        os.utime(path, (1_700_000_000,) * 2)
    processes = [testbed.start_haul("agent", "submit", "--state-dir", agent.state_directory, path,
                                    f"--name=file-{index % 3}", f"--label=hash={sha256}", "--wait")
                 for index, (path, sha256) in enumerate(files)]
    assert [process.wait() for process in processes] == [0] * len(files)
    assert {row["sha256"]: row["labels"] for row in agent.list_versions()} == {
        sha256: {"hash": sha256} for _, sha256 in files}


def test_refuses_bad_input_and_keeps_the_file(testbed):
    agent = start_agent(testbed, 'spool.ignore = ["private"]\n' + ON_REQUEST)
    path, _ = make_file(agent)
    outside = testbed.make_path("outside")
    outside.mkdir()
    (agent.spool / "linked").symlink_to(outside)
    for name, cause in (("../a", 'contains ".."'), ("/a", "absolute"), ("a//b", "empty component"),
                        (os.path.relpath(path, agent.spool), 'contains ".."'), ("", "is empty"),
                        ("private/a", "ignores"), (".haul-captures/a", "own prefix"),
                        ("n" * 256, "over 255 bytes")):
        result = call_agent(agent, "submit", path, "--name", name)
        assert result.returncode == 2 and cause in result.stderr, name
    for argument in ("--label=a", "--label=a=\n", f"--label=a={'v' * 257}", "--priority=10",
                     "--timeout=1s"):
        assert call_agent(agent, "submit", path, argument).returncode == 2, argument
    assert call_agent(agent, "submit", path, "--name=linked/a").returncode == 1
    with path.open("ab"):
        assert "open for writing" in call_agent(agent, "submit", path).stderr
    for source in (outside, agent.spool / "linked", agent.add_file("held.mp4", 10)):
        assert call_agent(agent, "submit", source).returncode == 2
    assert call_agent(agent, "submit", outside / "absent").returncode == 3
    assert path.exists() and not list(outside.iterdir()) and agent.list_versions() == []


def test_a_wait_fails_if_the_file_is_deleted_and_no_priority_uses_the_reserve(testbed):
    agent = start_agent(testbed, 'spool.rescan_interval = "1s"\n'
                        'link.lo = {monthly_quota = "10MB", reserve = "10MB"}\n')
    path, _ = make_file(agent)
    result = call_agent(agent, "submit", path, "--priority=9", "--wait", "--timeout=3s")
    assert result.returncode == 75 and "quota" in result.stderr
    assert call_agent(agent, "drain").stdout.split() == ["quota", path.name]
    path, _ = make_file(agent)
    process = testbed.start_haul("agent", "submit", "--state-dir", agent.state_directory, path,
                                 "--wait")
    wait_until((agent.spool / path.name).exists, "the move")
    (agent.spool / path.name).unlink()
    assert process.wait() == 1 and "deleted before it was saved" in process.read_stderr()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs another user")
def test_the_agents_group_may_read_a_private_file(testbed):
    agent = Agent(open_route(testbed, "udp"))
    # It keeps the rights of root, since the test's directories are private.
    process = testbed.start_process("agent", [
        "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "--inh-caps=+dac_override",
        "--ambient-caps=+dac_override", testbed.binary, "agent", "--network=udp",
        "--server", agent.route.server.address,
        "--spool-dir", agent.spool, "--state-dir", agent.state_directory,
        "--credentials", testbed.get_credentials("truck")])
    process.wait_for_log("scanned the spool")
    assert call_agent(agent, "pause").returncode == 0
    path, _ = make_file(agent)
    path.chmod(0o600)
    assert call_agent(agent, "submit", path, "--name=new/file").returncode == 0
    for name, bits in (("new", stat.S_IRWXG), ("new/file", stat.S_IRGRP)):
        status = (agent.spool / name).stat()
        assert (status.st_gid, status.st_mode & bits) == (65534, bits)


def test_drain_waits_for_present_bytes_while_a_recorder_continues(testbed):
    agent = start_agent(testbed, FOLLOW + ON_REQUEST,
                        {"paths": [{"name": "modem", "rate_mbit": 20}]})
    agent.add_file("held.mp4", 1000)
    agent.add_file("large", 10_000_000)
    result = call_agent(agent, "drain", "--timeout=500ms")
    assert result.returncode == 75 and ["waiting", "large"] in map(str.split,
                                                                   result.stdout.splitlines())
    with (agent.spool / "engine.log").open("w") as log, \
            concurrent.futures.ThreadPoolExecutor() as executor:
        print("before", file=log, flush=True)
        (agent.spool / "fresh").write_text("fresh")
        drain = executor.submit(call_agent, agent, "drain")
        while not concurrent.futures.wait([drain], 0.1).done:
            print("during", file=log, flush=True)
            (agent.spool / f"segment-{time.monotonic_ns()}").write_text("segment")
        agent.process.kill()
    assert (drain.result().returncode, drain.result().stdout.split()) == (
        0, ["on_request", "held.mp4"])
    assert agent.route.server.fetch_sha256("large") == agent.hashes["large"]
    assert agent.fetch_text("fresh") == "fresh"
    assert agent.fetch_text("engine.log", "--partial").startswith("before\n")


def test_drain_names_what_the_agent_may_not_send(testbed):
    agent = start_agent(testbed, "link.lo.metered = true\n" + UNMETERED_ONLY)
    for name in ("depot.raw", "sent", "copy.part"):
        agent.add_file(name, 1000)
    with (agent.spool / "recording").open("w"):
        result = call_agent(agent, "drain", "--timeout=10m")
    assert result.returncode == 75 and agent.route.server.fetch_sha256("sent")
    assert sorted(map(str.split, result.stdout.splitlines())) == [
        ["no_unmetered_link", "depot.raw"], ["open", "recording"], ["temporary_name", "copy.part"]]


def test_c_library_submits_and_drains(testbed):
    path = testbed.binary.parent / "src/truck/library/libhaul.so"
    if "HAUL_SANITIZERS:STRING=\n" not in (testbed.binary.parent / "CMakeCache.txt").read_text():
        pytest.skip("needs a build directory without sanitizers")
    library = ctypes.CDLL(path)
    agent = start_agent(testbed)
    state = bytes(agent.state_directory)
    (first, sha256), (second, _) = make_file(agent), make_file(agent)
    labels = (ctypes.c_char_p * 2)(b"trip=T-991", None)
    options = SubmitOptions(b"named", labels, ctypes.pointer(ctypes.c_int(10)), True, 60_000)
    assert library.haul_agent_submit_file(state, bytes(first), ctypes.byref(options)) == 2
    options.priority[0] = 3
    assert library.haul_agent_submit_file(state, bytes(first), ctypes.byref(options)) == 0
    [version] = agent.list_versions()
    assert (version["name"], version["sha256"], version["labels"]) == (
        "named", sha256, {"trip": "T-991"})
    agent.run_control("pause")
    assert library.haul_agent_submit_file(state, bytes(second), None) == 0
    assert library.haul_agent_drain_spool(state, 0) == 75
    agent.run_control("resume")
    assert library.haul_agent_drain_spool(state, 0) == 0
    assert len(agent.list_complete_hashes()) == 2


def test_max_age_counts_run_time_and_no_date(testbed):
    rule = '[[rule]]\npattern = "{}"\non_request = true\nexpendable = true\nmax_age = "{}"\n'
    agent = start_agent(testbed, rule.format("short", "2s") + rule.format("long", "1h"))
    agent.add_file("long", 10, age_s=400 * 86_400)
    start_time = time.monotonic()
    agent.add_file("short", 10, age_s=400 * 86_400)
    agent.wait_for_log("for rule.max_age")
    assert time.monotonic() - start_time >= 2 and agent.list_files() == {"long"}
    assert json.loads(call_agent(agent, "status", "--json").stdout)["dropped_file_count"] == 1
    agent.config_path.write_text('[[rule]]\npattern = "*"\nmax_age = "1d"\n')
    result = testbed.run_haul("config", "check", "agent", agent.config_path)
    assert result.returncode == 2 and "needs expendable" in result.stderr


def test_a_file_with_the_path_and_date_of_another_gets_its_own_max_age(testbed):
    agent = start_agent(
        testbed, '[[rule]]\npattern = "*"\non_request = true\nexpendable = true\nmax_age = "6s"\n')

    def put_clip(text):
        path = testbed.make_path("clip")
        path.write_text(text)
        os.utime(path, (315_532_800,) * 2)
        path.rename(agent.spool / "clip")

    put_clip("old")
    agent.wait_for_log("for rule.max_age")
    start_time = time.monotonic()
    put_clip("a new recording")
    agent.wait_for_log("size=15 for rule.max_age")
    assert time.monotonic() - start_time >= 6


def test_submit_leaves_a_file_that_replaces_the_source_during_the_copy(testbed):
    agent = start_agent(testbed)
    directory = Path(testbed.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    source, successor = directory / "clip", directory / "next"
    sha256 = write_random_file(source, 100_000, 0)
    successor.write_text("the next recording")
    staged_path = agent.spool / STAGED_FILE_NAME
    with staged_path.open("w") as staged_file:
        fcntl.flock(staged_file, fcntl.LOCK_EX)
        process = testbed.start_haul("agent", "submit", "--state-dir", agent.state_directory,
                                     source, "--wait")
        pattern = re.compile(rf"-> FLOCK .* {process.pid} ")
        wait_until(lambda: pattern.search(Path("/proc/locks").read_text()),
                   "the wait for the staged file")
        successor.rename(source)
    assert process.wait() == 0
    assert os.listdir(directory) == ["clip"] and source.read_text() == "the next recording"
    assert agent.list_complete_hashes() == [sha256]
