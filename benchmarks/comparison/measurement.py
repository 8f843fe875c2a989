"""One upload of one workload by one contender."""

import dataclasses
import json
import shutil
import statistics
import time
from pathlib import Path
from typing import Any

from comparison.contenders import Contender, ReadyUpload, Setup
from harness import Testbed, write_random_file
from harness.kernel import CompetingFlows
from harness.uploads import wait_for_exit


@dataclasses.dataclass
class Run:
    workload_path: Path
    seed: int
    contender_name: str
    contender: Contender
    receive_buffer_bytes: int | None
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
    longest_gap_s: float
    share: float | None  # The upload's bytes over the mean competing flow's, in the same interval.
    uplink_ratio: float  # IP bytes sent per uploaded byte, competing flows included.
    max_lateness_s: float  # Of the emulator; large values mean that the machine was overloaded.
    path_bytes: dict[str, int]


def load_workload(path: Path) -> dict[str, Any]:
    """Makes trace paths absolute, so that the result can be written elsewhere."""
    workload = json.loads(path.read_text(encoding="utf-8-sig"))
    for queue in [*workload["paths"], *(workload.get("bottlenecks") or {}).values()]:
        if queue.get("trace"):
            queue["trace"] = str(path.resolve().parent / queue["trace"])
    return dict(workload)


def measure_run(run: Run) -> Measurement:
    """Keeps the logs in `run.directory` if the outcome is unexpected."""
    shutil.rmtree(run.directory, ignore_errors=True)
    with Testbed(run.directory) as testbed:
        workload = load_workload(run.workload_path) | {"seed": run.seed}
        setup = Setup(testbed, workload, testbed.make_path("upload.bin"), run.receive_buffer_bytes)
        upload = run.contender.prepare_upload(setup)
        size = upload.network.emulator.workload["upload_bytes"]
        sha256 = write_random_file(setup.upload_path, size, run.seed)
        testbed.callback(setup.upload_path.unlink)
        measurement = time_upload(run, setup, upload, sha256)
    for path in [run.directory] if measurement.is_expected else run.directory.glob("*-data"):
        shutil.rmtree(path)
    return measurement


def time_upload(run: Run, setup: Setup, upload: ReadyUpload, sha256: str) -> Measurement:
    emulator = upload.network.emulator
    fields = emulator.workload
    delay_s = fields["upload_delay_s"]
    flows = setup.workload.get("competing_flows")
    competitors = CompetingFlows(upload.network, flows, delay_s > 0) if flows else None
    initial_bytes = [0]
    if competitors and delay_s > 0:
        time.sleep(max(0, emulator.get_start_time() + delay_s - time.monotonic()))
        initial_bytes = competitors.get_acknowledged_bytes()

    launch_time = time.monotonic()
    client = upload.start_client()
    exit_code = wait_for_exit(client, fields["timeout_s"])
    seconds = time.monotonic() - max(launch_time, emulator.get_start_time())

    share = None
    if competitors and exit_code == 0:
        mean_bytes = (statistics.mean(competitors.get_acknowledged_bytes())
                      - statistics.mean(initial_bytes))
        share = fields["upload_bytes"] / max(mean_bytes, 1)
    result = emulator.stop()
    if exit_code == 0:
        outcome = "complete" if upload.fetch_sha256(client) == sha256 else "wrong bytes"
    else:
        outcome = "timeout" if exit_code is None else f"exit {exit_code}"
    is_expected = outcome == "complete" if fields["expect"] == "complete" else (exit_code or 0) > 0
    uplinks = {path["name"]: path["uplink"] for path in result["paths"]}
    return Measurement(
        fields["name"], run.contender_name, run.seed, outcome, is_expected, seconds,
        fields["ideal_seconds"], result["longest_gap_s"], share,
        sum(uplink["sent_bytes"] for uplink in uplinks.values()) / max(fields["upload_bytes"], 1),
        result["max_lateness_s"],
        {name: uplink["delivered_bytes"] for name, uplink in uplinks.items()})
