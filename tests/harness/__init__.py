"""Runs haul's processes and networks for the system tests, the demo and the benchmarks."""

from harness.files import compute_sha256, write_random_file
from harness.namespaces import Namespace, find_missing_namespace_support
from harness.ports import reserve_port
from harness.processes import Process, wait_until
from harness.testbed import REPOSITORY_ROOT, Emulator, Server, Testbed
from harness.uploads import Route, UploadResult, open_route, run_upload, run_workload

__all__ = [
    "REPOSITORY_ROOT", "Emulator", "Namespace", "Process", "Route", "Server", "Testbed",
    "UploadResult", "compute_sha256", "find_missing_namespace_support", "open_route",
    "reserve_port", "run_upload", "run_workload", "wait_until", "write_random_file",
]
