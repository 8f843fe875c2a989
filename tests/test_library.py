"""Another CMake project builds against the installed library, outside the checkout."""

import shutil

import pytest

from harness.namespaces import run_checked
from harness.ports import reserve_port
from harness.testbed import REPOSITORY_ROOT


def test_example_builds_against_the_installed_tree_and_runs(testbed):
    build_directory = testbed.binary.parent
    cache_path = build_directory / "CMakeCache.txt"
    if not cache_path.exists() or "HAUL_SANITIZERS:STRING=\n" not in cache_path.read_text():
        pytest.skip("needs a build directory without sanitizers")
    prefix = testbed.make_path("prefix")
    source_directory = shutil.copytree(REPOSITORY_ROOT / "examples", testbed.make_path("source"))
    output_directory = testbed.make_path("build")
    run_checked(["cmake", "--install", build_directory, "--prefix", prefix])
    run_checked(["cmake", "-G", "Ninja", "-S", source_directory, "-B", output_directory,
                 f"-DCMAKE_PREFIX_PATH={prefix}"])
    run_checked(["cmake", "--build", output_directory])

    address = f"127.0.0.1:{reserve_port()}"
    listener = testbed.start_haul("pipe", "--network", "udp", "--listen", address,
                                  "--credentials", testbed.get_credentials("server"))
    example = output_directory / "stream_example"
    run_checked([example, address, testbed.get_credentials("truck"), "hello"])
    assert listener.wait() == 0
    assert listener.read_stdout() == "hello\n"

    failed_example = testbed.start_process("example", [example, address, prefix / "absent", "x"])
    assert failed_example.wait() == 2
    assert "absent" in failed_example.read_stderr()


@pytest.mark.privileged
def test_library_warns_on_stderr(testbed):
    command = [testbed.binary.with_name("stream_example"), "192.0.2.1:4450",
               testbed.get_credentials("truck"), "text"]
    if not command[0].exists():
        pytest.skip("the examples are not built")
    example = testbed.start_process("example", command, testbed.create_namespace("offline"))
    example.wait_while_running(lambda: "no interface" in example.read_stderr(), "the warning")
    assert example.read_stdout() == ""
