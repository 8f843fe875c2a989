"""Leaves an agent of release 0.2.1 with each kind of backup of a followed log.

    cd tests && HAUL_BINARY=RELEASE python3 -m harness.released_logs released_data/0.2.1-logs.tar.xz

It needs root. For each scenario the archive has a directory with the agent's `spool` and `state`,
and the `data` of its server. An extraction changes the inodes, as a restored disk does, so
test_released_logs.py also runs the scenarios in place.
"""

import argparse
import contextlib
import os
import tarfile
import tempfile
from collections.abc import Callable
from pathlib import Path

from harness.agents import Agent
from harness.mounts import mount_file_system
from harness.processes import wait_until
from harness.testbed import Testbed
from harness.uploads import open_route

CONFIG = 'rule = [{pattern = "*.log", follow = true}]\n'
# The server has this much of each log.
SENT_SIZE = 1000
MEBIBYTE = 1 << 20
# The size of each log, by scenario.
LOG_SIZES = {
    "killed": {"intact.log": 3000, "truncated.log": 3100, "truncated-after-kill.log": 3200,
               "deleted-after-kill.log": 3300, "deleted.log": 3400, "moved.log": 3500},
    "full-spool": {"truncated.log": 12 * MEBIBYTE, "deleted.log": 17 * MEBIBYTE},
}


def make_log_content(name: str, size: int) -> str:
    """It compresses well, and differs by name and offset."""
    return "".join(f"{name} {offset}".ljust(999) + "\n" for offset in range(0, size, 1000))[:size]


def _wait_for_file(directory: Path, pattern: str, size: int) -> None:
    def has_file() -> bool:
        with contextlib.suppress(FileNotFoundError):
            return any(path.stat().st_size == size for path in directory.glob(pattern))
        return False
    wait_until(has_file, f"{pattern} with {size} bytes")


def _start_logs(agent: Agent, stack: contextlib.ExitStack,
                scenario: str) -> Callable[[str], None]:
    """Commits the start of each log, and pauses. Returns a function that writes a log's rest."""
    contents = {name: make_log_content(name, size).encode()
                for name, size in LOG_SIZES[scenario].items()}
    writers = {name: stack.enter_context((agent.spool / name).open("ab", buffering=0))
               for name in contents}
    for name, writer in writers.items():
        writer.write(contents[name][:SENT_SIZE])
    agent.start()
    wait_until(lambda: sum(entry["committed_bytes"] for entry in agent.run_control()["classes"])
               == SENT_SIZE * len(contents), "the commit of each log")
    agent.run_control("pause")

    def write_rest(name: str) -> None:
        writers[name].write(contents[name][SENT_SIZE:])
        if name != "deleted.log" or scenario == "killed":
            _wait_for_file(agent.state_directory, "unsent_bytes/*",
                           len(contents[name]) - SENT_SIZE)
    return write_rest


def _kill_with_backups(agent: Agent) -> None:
    sizes = LOG_SIZES["killed"]
    with contextlib.ExitStack() as stack:
        write_rest = _start_logs(agent, stack, "killed")
        for name in sizes:
            write_rest(name)
        os.truncate(agent.spool / "truncated.log", 0)
        (agent.spool / "deleted.log").unlink()
        (agent.spool / "moved.log").rename(agent.route.testbed.make_path("moved.log"))
    _wait_for_file(agent.spool, "incomplete-truncated.log.*.truncated",
                   sizes["truncated.log"] - SENT_SIZE)
    for name in ("deleted.log", "moved.log"):
        _wait_for_file(agent.spool, f".haul-removing-{name}.*.deleted", sizes[name])
    agent.run_control("pause")  # Syncs the state.
    agent.process.kill()
    os.truncate(agent.spool / "truncated-after-kill.log", 0)
    (agent.spool / "deleted-after-kill.log").unlink()


def _stop_with_full_spool(agent: Agent) -> None:
    """Both backups wait in `state_dir/deleted_logs`. Then the spool gets more space."""
    testbed = agent.route.testbed
    agent.config_path.write_text('spool.min_free_space = "20MiB"\n' + CONFIG.replace(
        "}]", '}, {pattern = "*.mp4", expendable = true}]'))
    mount_file_system(testbed, agent.spool, "-t", "tmpfs", "-o", "size=30m", "tmpfs")
    with contextlib.ExitStack() as stack:
        write_rest = _start_logs(agent, stack, "full-spool")
        write_rest("truncated.log")
        os.truncate(agent.spool / "truncated.log", 0)
        agent.wait_for_log("wait in state_dir")
        write_rest("deleted.log")
        (agent.spool / "deleted.log").unlink()
        assert agent.process.stop() == 0
    assert sorted(path.suffix for path in agent.state_directory.glob("deleted_logs/*")) == [
        ".deleted", ".truncated"]
    assert testbed.start_process("mount", ["mount", "-o", "remount,size=4g",
                                           agent.spool]).wait() == 0
    agent.config_path.write_text(CONFIG)


def run_scenario(testbed: Testbed, scenario: str) -> Agent:
    """Returns the agent, which is paused and has ended. Its server still runs."""
    agent = Agent(open_route(testbed), CONFIG)
    (_kill_with_backups if scenario == "killed" else _stop_with_full_spool)(agent)
    return agent


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path)
    with (tempfile.TemporaryDirectory() as directory,
          tarfile.open(parser.parse_args().archive, "w:xz") as archive):
        for scenario in LOG_SIZES:
            with Testbed(Path(directory, scenario)) as testbed:
                agent = run_scenario(testbed, scenario)
                assert agent.route.server.process.stop() == 0
                (agent.state_directory / "control.sock").unlink(missing_ok=True)
                for name, path in (("spool", agent.spool), ("state", agent.state_directory),
                                   ("data", agent.route.server.data_directory)):
                    archive.add(path, f"{scenario}/{name}")


if __name__ == "__main__":
    main()
