"""The fleet benchmark's report and comparison, on synthetic records, and its sink."""

import hashlib
import json
import re
import subprocess
import sys
import urllib.request

import pytest

from harness import reserve_port
from harness.monitoring import MonitoredServer, fetch_url
from harness.testbed import REPOSITORY_ROOT

FAULTS = [(20, 30), (50, 60)]


def compare_records(directory, get_delay_s):
    """Returns the rise of p99 in percent by group, for the time to saved and without the link."""
    files = [{"event": "file", "truck": f"truck-{index % 100}", "arrival_s": index / 20,
              "ideal_s": 0.09, "saved_s": 0.1 + get_delay_s(index / 20)} for index in range(1600)]
    (directory / "load.jsonl").write_text("".join(json.dumps(file) + "\n" for file in files))
    output = subprocess.check_output(
        [sys.executable, REPOSITORY_ROOT / "benchmarks/run_fleet.py", "--output-dir", directory,
         "compare", *(f"{start_s},{end_s}" for start_s, end_s in FAULTS)], text=True)
    return [{name: int(rise) for name, rise in re.findall(r"  (.+): .* ([+-]\d+)%", section)}
            for section in output.split("minus ideal")]


def is_within_fault(time_s, duration_s=10):
    return any(start_s <= time_s < start_s + duration_s for start_s, _ in FAULTS)


def test_slow_first_files_do_not_hide_a_rise(tmp_path):
    total, _ = compare_records(tmp_path,
                               lambda time_s: 0.1 * (time_s < 5 or is_within_fault(time_s)))
    assert total["faulty"] == 100


def test_detects_a_wait_in_the_first_half_second_of_a_fault(tmp_path):
    total, _ = compare_records(tmp_path, lambda time_s: 0.1 * is_within_fault(time_s, 0.5))
    assert total["faulty"] == 100


def test_shows_a_rise_that_outlasts_the_first_fault(tmp_path):
    total, _ = compare_records(tmp_path, lambda time_s: 0.1 * (time_s >= FAULTS[0][0]))
    assert total["healthy, first"] == -50


def test_the_time_on_the_link_does_not_hide_a_rise(tmp_path):
    total, minus_ideal = compare_records(tmp_path, lambda time_s: 0.01 * is_within_fault(time_s))
    assert (total["faulty"], minus_ideal["faulty"]) == (10, 100)


SHA256 = "ab" * 32
HEALTHY_RUN = {
    "connected": {},
    "agent": {},
    "request": {"saved_s": 1, "is_intact": True},
    "followed_log": {"version_count": 1, "is_intact": True},
    "summary": {f"{name}_count": 0 for name in (
        "live_connection", "reopened_connection", "failed_file", "accepted_join", "refused_join",
        "unanswered_join", "forged_join", "attached_forged_join", "verified_file")
    } | {"saved_file_count": 1, "committed_gbit_per_s": 1},
    "file": {"truck": "truck", "size": 1, "arrival_s": 0, "saved_s": 1, "ideal_s": 1},
    "saved": {"truck": "truck", "name": "load/0", "sha256": SHA256},
    "object": {"key": f"truck/load/0@{SHA256}", "size": 1, "is_intact": True}}


@pytest.mark.parametrize("changes, expected_failure", [
    ({}, None),
    (dict.fromkeys(HEALTHY_RUN), "no summary"),
    ({"summary": {"attached_forged_join_count": 1}}, "forged joins attached"),
    ({"file": {"saved_s": None}}, "were not saved"),
    ({"saved": None}, "have no record"),
    ({"saved": {"name": "load/1"}}, "not in the archive"),
    ({"object": {"is_intact": False}}, "wrong SHA-256"),
    ({"request": {"is_intact": False}}, "no intact clip"),
    ({"followed_log": None}, "no intact log"),
    ({"object": None}, "not read back")])
def test_report_fails_on_each_planted_fault(tmp_path, changes, expected_failure):
    (tmp_path / "run.jsonl").write_text("".join(
        json.dumps({"event": name} | fields | changes.get(name, {})) + "\n"
        for name, fields in HEALTHY_RUN.items() if changes.get(name, {}) is not None))
    result = subprocess.run([sys.executable, REPOSITORY_ROOT / "benchmarks/run_fleet.py",
                             "--output-dir", tmp_path, "report"], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (1 if expected_failure else 0, "")
    assert (expected_failure or "1 objects") in result.stdout


def fetch_sha256(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        return hashlib.sha256(response.read()).hexdigest()


def test_sinks_confirm_only_objects_that_one_of_them_received(testbed):
    bucket_port, *ports = (reserve_port() for _ in range(3))
    addresses = [f"127.0.0.1:{port}" for port in ports]
    bucket = testbed.start_process("bucket", ["redis-server", "--bind", "127.0.0.1", "--port",
                                              str(bucket_port), "--save", ""])
    bucket.wait_while_running(lambda: bucket.is_listening(bucket_port), "the bucket's listener")
    sinks = [testbed.start_process("sink", [
        sys.executable, "-c", "from fleet.sink import Bucket, Sink\n"
        f"Sink('127.0.0.1', {port}, 'kept', Bucket('127.0.0.1', {bucket_port})).serve_forever()"],
        cwd=REPOSITORY_ROOT / "benchmarks") for port in ports]
    for sink, port in zip(sinks, ports):
        sink.wait_while_running(lambda: sink.is_listening(port), "the sink's listener")
    server = MonitoredServer(
        testbed, f'export.s3 = {{endpoint = "http://{addresses[0]}", bucket = "fleet", '
                 'access_key_id = "unchecked", secret_access_key = "unchecked"}')
    sha256 = server.save_file("kept")
    large_sha256 = server.save_file("multipart", 40_000_000)
    assert sinks[0].wait_for_event("object", lambda event: event["size"] > 1000)["is_intact"]
    sinks[0].wait_for_event("object", lambda event: event["size"] == 1000)
    for name, expected in (("kept", sha256), ("multipart", large_sha256)):
        assert fetch_sha256(f"http://{addresses[1]}/fleet/truck-1/{name}@{expected}") == expected
    assert fetch_url(f"http://{addresses[1]}/fleet/truck-1/other@{sha256}")[0] == 404


def test_phases_show_the_tail_and_the_busy_threads(tmp_path):
    def make_usage(unix_s):
        return {"event": "usage", "role": "server", "index": 1, "unix_s": unix_s, "core_count": 2,
                "cpu_s": {"idle": unix_s / 2}, "running_s": {"haul-shard": unix_s * 1.5},
                "queued_s": {}, "sent_bytes": 0, "disk_written_bytes": 0, "disk_busy_s": 0,
                "packets": {"Udp:InDatagrams": 7 * unix_s}}

    def make_sample(unix_s):
        return {"event": "sample", "unix_s": unix_s, "servers": [
            {"committed_bytes_total": min(unix_s, end_unix_s)} for end_unix_s in (102, 106)]}

    events = [{"event": "connected", "start_unix_s": 100, "connect_s": 1},
              *({"event": "file", "truck": str(index), "size": 1, "arrival_s": 0, "ideal_s": 1,
                 "saved_s": index} for index in range(1, 11)),
              *(make(unix_s) for make in (make_usage, make_sample) for unix_s in range(100, 111))]
    (tmp_path / "run.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
    output = subprocess.check_output([sys.executable, REPOSITORY_ROOT / "benchmarks/run_fleet.py",
                                      "--output-dir", tmp_path, "phases"], text=True)
    assert "truck saves (10): half, 90%, last at 5.0, 9.0, 10.0 s" in output
    assert "2.0, 6.0, 6.0 s\n  server 1: 1.50 of the mean work, 0.50 idle" in output
    assert "cores by thread: haul-shard 1.50" in output
    assert "received and sent: 7.00 (at most 7.00) 0.00" in output
