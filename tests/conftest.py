"""Fixtures and markers of the system tests."""

import os
import shutil
from collections.abc import Generator, Iterator
from pathlib import Path
from typing import Any

import pytest

from harness import Testbed
from harness.export_targets import DirectoryTarget, S3Target, SeaweedTarget
from harness.namespaces import (Namespace, enter_namespace, find_missing_kernel_mptcp,
                                find_missing_namespace_support, mount_private_tmpfs)

SANITIZER_REPORT_MARKERS = ("Sanitizer:", "runtime error:", "internal invariant failed")


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--fail-on-skip", action="store_true", help="report skipped tests as failed")
    parser.addoption("--partition-processors", action="store_true",
                     help="pin each worker of --numprocesses to processors that no other one uses")


def pytest_configure(config: pytest.Config) -> None:
    worker = getattr(config, "workerinput", None)
    if worker and config.getoption("--partition-processors"):
        processors = sorted(os.sched_getaffinity(0))
        index, count = int(worker["workerid"].removeprefix("gw")), worker["workercount"]
        start, end = (len(processors) * boundary // count for boundary in (index, index + 1))
        os.sched_setaffinity(0, processors[start:end])


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    report = (yield).get_result()
    has_run = hasattr(report, "wasxfail")
    if report.skipped and not has_run and item.config.getoption("--fail-on-skip"):
        report.outcome, report.longrepr = "failed", report.longrepr[-1]


def pytest_runtest_setup(item: pytest.Item) -> None:
    needs_mptcp = item.get_closest_marker("kernel_mptcp")
    if needs_mptcp or item.get_closest_marker("privileged"):
        if reason := find_missing_namespace_support():
            pytest.skip(reason)
    if needs_mptcp and (reason := find_missing_kernel_mptcp()):
        pytest.skip(reason)


@pytest.fixture(scope="session", autouse=True)
def isolate_worker() -> Iterator[None]:
    """Gives each privileged worker its own loopback and /dev/shm, for fixed ports and paths."""
    if find_missing_namespace_support():
        yield
        return
    mount_private_tmpfs(Path("/dev/shm"))
    namespace = Namespace("worker")
    with enter_namespace(namespace):
        namespace.delete()  # Only the name; it lives until this process leaves it.
        yield


@pytest.fixture
def testbed(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Testbed]:
    """Fails the test if a process reported a sanitizer error or a failed invariant."""
    previous_failure_count = request.session.testsfailed
    instance = Testbed(tmp_path)
    with instance:
        yield instance
    for process in instance.processes:
        stderr = process.read_stderr()
        if any(marker in stderr for marker in SANITIZER_REPORT_MARKERS):
            pytest.fail(f"{process.command}:\n{stderr[-20000:]}")
        if stderr:
            print(process.describe())
    if request.session.testsfailed == previous_failure_count:
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture(params=["udp", pytest.param("packet", marks=pytest.mark.privileged)])
def network(request: pytest.FixtureRequest) -> str:
    """Runs the test once on each network."""
    return str(request.param)


@pytest.fixture
def s3(testbed: Testbed) -> S3Target:
    return S3Target(testbed)


@pytest.fixture(params=["directory", "s3", "seaweedfs"])
def target(request: pytest.FixtureRequest, testbed: Testbed) -> S3Target | DirectoryTarget:
    """Runs the test once with each kind of export target."""
    if request.param == "directory":
        return DirectoryTarget(testbed)
    return S3Target(testbed) if request.param == "s3" else SeaweedTarget(testbed)
