"""Uneven uploads and random queries against running servers, with every answer checked.

It injects no faults. As a program, it loads any cluster from one machine:

    PYTHONPATH=tests python3 -m harness.recorded_load --help
"""

import argparse
import collections
import concurrent.futures
import dataclasses
import functools
import random
import secrets
import sys
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from harness.history_recorder import HistoryRecorder, Version
from harness.processes import wait_until
from harness.testbed import Testbed

MIN_FILE_SIZE = 2_000
RECOVERY_TIMEOUT_S = 120


@dataclasses.dataclass
class LoadOptions:
    servers: Sequence[str]
    admins: Sequence[str]
    client_arguments: Sequence[object] = ()  # --network and --interface.
    truck_count: int = 12
    reader_count: int = 3
    max_file_size: int = 2_000_000
    # Truck N waits for N times this long between files, on average.
    upload_interval_s: float = 0.1
    query_interval_s: float = 0.05
    seed: int = 1


def repeat_until_answered(query: Callable[[], bool]) -> None:
    wait_until(query, str(query), RECOVERY_TIMEOUT_S)


class RecordedLoad:
    """Runs from construction until stop()."""

    def __init__(self, testbed: Testbed, recorder: HistoryRecorder, options: LoadOptions) -> None:
        self.recorder = recorder
        self.options = options
        # Completed uploads by truck name, and answered queries under "query".
        self.success_counts: collections.Counter[str] = collections.Counter()
        self.trucks = [f"{recorder.truck_prefix}{index}" for index in range(options.truck_count)]
        self._started_versions: list[Version] = []
        self._stop_request = threading.Event()
        self._executor = concurrent.futures.ThreadPoolExecutor(
            options.truck_count + options.reader_count)
        credentials = [testbed.get_credentials("truck", truck) for truck in self.trucks]
        self._futures = [self._executor.submit(self._run_truck, index, credentials[index])
                         for index in range(options.truck_count)]
        self._futures += [self._executor.submit(self._run_reader, index)
                          for index in range(options.reader_count)]

    def wait_for_uploads(self, count: int = 10) -> None:
        """Waits for `count` further completions."""
        def count_uploads() -> int:
            return sum(self.success_counts[truck] for truck in self.trucks)
        target = count_uploads() + count
        wait_until(lambda: count_uploads() >= target, f"{count} uploads", RECOVERY_TIMEOUT_S)

    def wait_for_every_truck(self) -> None:
        """Waits for a further completion from each truck."""
        counts = {truck: self.success_counts[truck] for truck in self.trucks}
        wait_until(lambda: all(self.success_counts[truck] > counts[truck] for truck in counts),
                   "an upload from every truck", RECOVERY_TIMEOUT_S)

    def stop(self) -> None:
        """Waits for the running commands."""
        self._stop_request.set()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def read_everything(self, admins: Sequence[str]) -> None:
        """Lists through each server, and reads each version and each name through one."""
        queries: list[Callable[[], bool]] = [
            functools.partial(self.recorder.list_files, admin, is_final=True) for admin in admins]
        versions = list(dict.fromkeys(self._started_versions))
        names = {(version.truck, version.name): version for version in versions}
        for index, version in enumerate(versions):
            queries.append(functools.partial(self.recorder.get_file, admins[index % len(admins)],
                                             version, allows_partial=True))
        for index, version in enumerate(names.values()):
            queries.append(functools.partial(self.recorder.get_file, admins[index % len(admins)],
                                             version, is_latest=True))
        with concurrent.futures.ThreadPoolExecutor(self.options.reader_count) as executor:
            for future in [executor.submit(repeat_until_answered, query) for query in queries]:
                future.result()

    def _run_truck(self, index: int, credentials: Path) -> None:
        generator = random.Random(f"truck {index} {self.options.seed}")
        truck = self.trucks[index]
        versions: list[Version] = []
        while not self._stop_request.wait(
                generator.uniform(0, 2 * index * self.options.upload_interval_s)):
            version = self._select_version(generator, truck, versions)
            self._started_versions.append(version)
            servers = generator.sample(list(self.options.servers), len(self.options.servers))
            arguments = ["--server", ",".join(servers), "--credentials", credentials,
                         *self.options.client_arguments]
            kill_offset = generator.randint(0, version.size) if generator.random() < 0.1 else None
            if self.recorder.send_file(version, arguments, kill_offset):
                self.success_counts[truck] += 1

    def _select_version(self, generator: random.Random, truck: str,
                        versions: list[Version]) -> Version:
        """Returns a new name, new content under the current name, or earlier content again."""
        if generator.random() < 0.3:
            versions.clear()
        if versions and generator.random() < 0.4:
            return generator.choice(versions)
        name = versions[0].name if versions else f"file-{generator.getrandbits(48):x}"
        size = MIN_FILE_SIZE * (self.options.max_file_size / MIN_FILE_SIZE) ** generator.random()
        versions.append(self.recorder.create_version(
            truck, name, 0 if generator.random() < 0.02 else int(size), generator.getrandbits(64)))
        return versions[-1]

    def _run_reader(self, index: int) -> None:
        generator = random.Random(f"reader {index} {self.options.seed}")
        while not self._stop_request.wait(generator.uniform(0, 2 * self.options.query_interval_s)):
            if self._started_versions and self._run_query(generator):
                self.success_counts["query"] += 1

    def _run_query(self, generator: random.Random) -> bool:
        # Prefers recent files, which are the ones that the current faults affect.
        age = int((len(self._started_versions) + 0.99) ** generator.random())
        version = self._started_versions[-age]
        admin = generator.choice(self.options.admins)
        kind = generator.random()
        if kind < 0.03:
            return self.recorder.remove_file(admin, version)
        if kind < 0.25:
            return self.recorder.list_files(admin, None if kind < 0.05 else version.truck)
        if kind < 0.6:
            return self.recorder.get_file(admin, version, is_latest=True)
        return self.recorder.get_file(admin, version, allows_partial=generator.random() < 0.7)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--ca-dir", type=Path, required=True, help="issues the credentials")
    parser.add_argument("--server", nargs="+", required=True, metavar="ADDRESS:PORT")
    parser.add_argument("--admin", nargs="+", required=True, metavar="ADDRESS:PORT")
    parser.add_argument("--final-admin", nargs="+", metavar="ADDRESS:PORT",
                        help="the servers that must answer at the end (default: --admin)")
    parser.add_argument("--output-dir", type=Path, required=True, help="receives history.jsonl")
    parser.add_argument("--network", choices=["packet", "udp"], default="packet")
    parser.add_argument("--duration", type=float, default=60, metavar="SECONDS")
    parser.add_argument("--trucks", type=int, default=LoadOptions.truck_count)
    parser.add_argument("--readers", type=int, default=LoadOptions.reader_count)
    parser.add_argument("--max-file-size", type=int, default=LoadOptions.max_file_size)
    parser.add_argument("--upload-interval", type=float, default=LoadOptions.upload_interval_s,
                        metavar="SECONDS", help="truck N waits N times this long between files")
    parser.add_argument("--seed", type=int, default=LoadOptions.seed)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    with Testbed(arguments.output_dir) as testbed:
        testbed.authority_directory = arguments.ca_dir
        recorder = HistoryRecorder([testbed.binary], arguments.output_dir,
                                   testbed.get_credentials("operator"),
                                   f"recorded-{secrets.token_hex(3)}-")
        load = RecordedLoad(testbed, recorder, LoadOptions(
            arguments.server, arguments.admin, ["--network", arguments.network], arguments.trucks,
            arguments.readers, arguments.max_file_size, arguments.upload_interval,
            seed=arguments.seed))
        try:
            time.sleep(arguments.duration)
            load.wait_for_every_truck()
        finally:
            load.stop()
        load.read_everything(arguments.final_admin or arguments.admin)
    recorder.record_copy_loss()  # The faults are unknown here.
    print(recorder.check_history(), *recorder.errors, sep="\n")
    return 1 if recorder.errors else 0


if __name__ == "__main__":
    sys.exit(main())
