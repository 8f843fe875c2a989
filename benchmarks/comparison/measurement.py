"""One upload of one workload by one contender."""

import dataclasses
import json
import os
import random
import re
import shutil
import statistics
import time
from datetime import datetime
from pathlib import Path
from typing import Any

from comparison.contenders import Contender, HaulContender, ReadyUpload, Setup, SimulatedContender
from comparison.host_pauses import pause_processes
from harness import Process, Testbed, write_random_file
from harness.kernel import CompetingFlows
from harness.uploads import wait_for_exit

TEMPORARY_FAILURE_EXIT_CODE = 75


@dataclasses.dataclass
class Run:
    workload_path: Path
    seed: int
    contender_name: str
    contender: Contender
    receive_buffer_bytes: int | None
    file_count: int
    workload_patch: dict[str, Any]
    directory: Path


@dataclasses.dataclass
class Measurement:
    workload: str
    contender: str
    seed: int
    outcome: str  # complete, wrong bytes, timeout, or exit CODE.
    is_expected: bool
    seconds: float
    ideal_seconds: float | None
    delivered_seconds: float | None  # Until the server acknowledged the last bytes.
    longest_gap_s: float | None  # None if the emulator cannot see the deliveries.
    share: float | None  # The upload's bytes over the mean competing flow's, in the same interval.
    uplink_ratio: float | None  # IP bytes sent per uploaded byte, without competing flows only.
    max_lateness_s: float  # Of the emulator; large values mean that the machine was overloaded.
    path_bytes: dict[str, int]
    median_rtt_s: float | None = None  # With its queue, on the path where it is longest.


def load_workload(path: Path) -> dict[str, Any]:
    """Makes trace paths absolute, so that the result can be written elsewhere."""
    workload = json.loads(path.read_text(encoding="utf-8-sig"))
    for queue in [*workload["paths"], *(workload.get("bottlenecks") or {}).values()]:
        if queue.get("trace"):
            queue["trace"] = str(path.resolve().parent / queue["trace"])
    return dict(workload)


def merge_fields(fields: dict[str, Any], patch: dict[str, Any]) -> dict[str, Any]:
    """Merges objects recursively; any other value of `patch` replaces that of `fields`."""
    return fields | {
        name: merge_fields(fields.get(name) or {}, value) if isinstance(value, dict) else value
        for name, value in patch.items()}


def measure_run(run: Run) -> Measurement:
    """Keeps the logs in `run.directory` if the outcome is unexpected."""
    shutil.rmtree(run.directory, ignore_errors=True)
    with Testbed(run.directory) as testbed:
        workload = merge_fields(load_workload(run.workload_path), run.workload_patch)
        sizes = select_file_sizes(run, json.loads(testbed.run_haul(
            "emulate", testbed.write_workload(workload), "--check", "--json").stdout))
        spool_directory = testbed.make_path("spool")
        setup = Setup(testbed, workload | {"seed": run.seed},
                      [spool_directory / f"upload-{index}.bin" for index in range(len(sizes))],
                      run.receive_buffer_bytes)
        if isinstance(run.contender, SimulatedContender):
            measurement = simulate_upload(run, setup)
        else:
            measurement = time_upload(run, setup, run.contender.prepare_upload(setup), sizes)
    for path in [run.directory] if measurement.is_expected else run.directory.glob("*-data"):
        shutil.rmtree(path)
    return measurement


def simulate_upload(run: Run, setup: Setup) -> Measurement:
    size = setup.receive_buffer_bytes
    result = json.loads(setup.testbed.run_haul(
        "simulate", setup.testbed.write_workload(setup.workload), "--json", "--file-count",
        run.file_count, *(["--receive-buffer", size] if size else [])).stdout)
    return Measurement(
        result["name"], run.contender_name, run.seed,
        "complete" if result["outcome"] == "completed" else result["outcome"],
        result["meets_expectation"], result["elapsed_seconds"], result["ideal_seconds"], None,
        result["longest_delivery_gap_seconds"], result["share_of_one_competitor"], None, 0,
        {path["name"]: path["delivered_bytes"] for path in result["paths"]})


def select_file_sizes(run: Run, workload_fields: dict[str, Any]) -> list[int]:
    """For the agent, a quarter of the bytes are in files under 1 MB, and the rest in three."""
    total_size = int(workload_fields["upload_bytes"])
    is_mixed = isinstance(run.contender, HaulContender) and run.contender.is_agent
    generator = random.Random(run.seed)
    sizes: list[int] = []
    while is_mixed and (small_size := total_size // 4 - sum(sizes)) > 0:
        sizes.append(min(small_size, round(1e4 * 100 ** generator.random())))
    count = 3 if is_mixed else run.file_count
    sizes += [(total_size - sum(sizes) + index) // count for index in range(count)]
    generator.shuffle(sizes)
    return sizes


def write_upload_files(setup: Setup, sizes: list[int], seed: int) -> list[str]:
    """Returns the files' hashes. The files are a backlog: their settle time has passed."""
    hashes = []
    for index, (path, size) in enumerate(zip(setup.upload_paths, sizes)):
        setup.testbed.callback(path.unlink, missing_ok=True)
        hashes.append(write_random_file(path, size, seed * len(sizes) + index))
        os.utime(path, (time.time() - 60,) * 2)
    return hashes


def read_exit_delay_s(agent: Process) -> float:
    """Seconds since the agent logged its last saved file. `--once` exits later."""
    timestamps = re.findall(r"^(\S+) info saved ", agent.read_stderr(), re.MULTILINE)
    return time.time() - datetime.fromisoformat(timestamps[-1]).timestamp()


def time_upload(run: Run, setup: Setup, upload: ReadyUpload, sizes: list[int]) -> Measurement:
    emulator = upload.network.emulator
    fields = emulator.workload
    hashes = write_upload_files(setup, sizes, run.seed)
    delay_s = fields["upload_delay_s"]
    flows = setup.workload.get("competing_flows")
    competitors = CompetingFlows(upload.network, flows, delay_s > 0) if flows else None
    initial_bytes = [0]
    if competitors and delay_s > 0:
        time.sleep(max(0, emulator.get_start_time() + delay_s - time.monotonic()))
        initial_bytes = competitors.get_acknowledged_bytes()

    launch_time = time.monotonic()
    client = upload.start_client()
    paused_processes = [client, upload.server] if upload.server else []
    with pause_processes(paused_processes, setup.workload.get("host_pauses"), run.seed):
        exit_code = wait_for_exit(client, fields["timeout_s"])
    seconds = time.monotonic() - launch_time
    is_haul = isinstance(run.contender, HaulContender)
    if not is_haul:  # A peer is not charged for starting its interpreter.
        seconds -= max(0, emulator.get_start_time() - launch_time)
    if isinstance(run.contender, HaulContender) and run.contender.is_agent and exit_code == 0:
        seconds -= read_exit_delay_s(client)

    final_bytes = competitors.get_acknowledged_bytes() if competitors else None
    result = emulator.stop()
    share = None
    if final_bytes:
        uploaded_bytes = fields["upload_bytes"] if exit_code == 0 else result["delivered_bytes"]
        competitor_bytes = statistics.mean(final_bytes) - statistics.mean(initial_bytes)
        share = uploaded_bytes / max(competitor_bytes, 1)
    if exit_code == 0:
        outcome = "complete" if upload.fetch_hashes(client) == hashes else "wrong bytes"
    else:
        outcome = "timeout" if exit_code is None else f"exit {exit_code}"
    has_failed = exit_code == TEMPORARY_FAILURE_EXIT_CODE if is_haul else (exit_code or 0) > 0
    is_expected = outcome == "complete" if fields["expect"] == "complete" else has_failed
    longest_gap_s = result["longest_gap_s"] if result["delivered_bytes"] else None
    if monitor := upload.prefix_monitor:
        longest_gap_s = monitor.get_longest_gap_s(fields["upload_bytes"], launch_time + seconds)
    uplinks = {path["name"]: path["uplink"] for path in result["paths"]}
    sent_bytes = sum(uplink["sent_bytes"] for uplink in uplinks.values())
    return Measurement(
        fields["name"], run.contender_name, run.seed, outcome, is_expected, seconds,
        fields["ideal_seconds"], result["last_delivery_s"] - delay_s, longest_gap_s,
        share, None if competitors else sent_bytes / max(fields["upload_bytes"], 1),
        result["max_lateness_s"],
        {name: uplink["delivered_bytes"] for name, uplink in uplinks.items()},
        max(path["median_rtt_s"] for path in result["paths"]))
