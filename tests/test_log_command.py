"""`program | haul log NAME`."""

import signal
import subprocess
import time

import pytest

from harness import open_route, wait_until
from harness.agents import Agent
from harness.mounts import mount_file_system


def start_writer(testbed, spool, name, *arguments):
    return testbed.start_haul("log", name, "--spool-dir", spool, *arguments, stdin=subprocess.PIPE,
                              bufsize=0)


def make_lines(start, end):
    return "".join(f"line {index:06}\n" for index in range(start, end))


def read_generations(directory):
    return [path.read_text() for path in sorted(directory.glob("engine*"))]


@pytest.fixture
def spool(testbed):
    directory = testbed.make_path("spool")
    directory.mkdir()
    return directory


@pytest.mark.parametrize("starts_agent_first", [True, False])
def test_agent_follows_each_generation_without_a_rule(testbed, starts_agent_first):
    agent = Agent(open_route(testbed))
    if starts_agent_first:
        agent.start()
        agent.wait_for_log("scanned the spool")
    writer = start_writer(testbed, agent.spool, "logs/engine.log", "--max-size", 1200)
    for start in range(0, 300, 100):
        writer.popen.stdin.write(make_lines(start, start + 100).encode())
        if start == 0 and not starts_agent_first:
            wait_until((agent.spool / "logs/engine.log").exists, "the log")
            agent.start()
        wait_until(lambda: agent.fetch_text("logs/engine.log", "--partial")
                   == make_lines(start, start + 100), "the lines of an open log")
    writer.popen.stdin.close()
    assert writer.wait() == 0, writer.describe()
    agent.wait_until_empty()
    assert [version["name"] for version in agent.list_versions()] == ["logs/engine.log"] * 3
    assert agent.fetch_joined_versions("logs/engine.log") == make_lines(0, 300)


def test_log_keeps_the_links_of_its_rule(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.log", links = "unmetered_only"}]\n')
    agent.start("--metered", "lo")
    start_writer(testbed, agent.spool, "engine.log").popen.stdin.write(b"line\n")
    wait_until(lambda: [entry["links"] for entry in agent.run_control()["classes"]
                        if entry["file_count"]] == ["unmetered_only"], "a queued log")


def test_rotates_between_lines_and_keeps_an_earlier_file(testbed, spool):
    (spool / "engine.log").write_text("earlier\n")
    writer = start_writer(testbed, spool, "engine.log", "--max-size", 1000)
    writer.popen.communicate(make_lines(0, 10_000).encode())
    assert writer.wait() == 0, writer.describe()
    generations = read_generations(spool)
    assert "".join(generations) == "earlier\n" + make_lines(0, 10_000)
    assert {len(text) for text in generations[1:-1]} == {1008}
    assert len(list(spool.iterdir())) == len(generations)


def test_reads_on_after_a_signal_and_a_deletion(testbed, spool):
    writer = start_writer(testbed, spool, "engine.log")
    writer.popen.stdin.write(b"first\n")
    wait_until(lambda: read_generations(spool) == ["first\n"], "the first line")
    (spool / "engine.log").unlink()
    writer.send_signal(signal.SIGTERM)
    writer.popen.communicate(b"last\n")
    assert writer.wait() == 0, writer.describe()
    assert read_generations(spool) == ["last\n"]


def test_only_a_second_termination_signal_ends_it_before_its_input(testbed, spool):
    writer = start_writer(testbed, spool, "engine.log")
    writer.popen.stdin.write(b"first\n")
    wait_until(lambda: read_generations(spool) == ["first\n"], "the first line")
    for number in (signal.SIGHUP, signal.SIGTERM, signal.SIGHUP):
        writer.send_signal(number)
    time.sleep(7)
    writer.popen.stdin.write(b"last\n")
    wait_until(lambda: read_generations(spool) == ["first\nlast\n"], "the last line")
    writer.send_signal(signal.SIGTERM)
    assert writer.wait() == 1 and "before its input" in writer.read_stderr()


def test_ignored_signal_stays_ignored(testbed, spool):
    writer = testbed.start_haul("log", "engine.log", "--spool-dir", spool, stdin=subprocess.PIPE,
                                bufsize=0, wrapper=["env", "--ignore-signal=INT"])
    writer.popen.stdin.write(b"first\n")
    wait_until(lambda: read_generations(spool) == ["first\n"], "the first line")
    for _ in range(3):
        writer.send_signal(signal.SIGINT)
        time.sleep(0.5)
    writer.popen.communicate(b"last\n")
    assert read_generations(spool) == ["first\nlast\n"]


@pytest.mark.parametrize("name", ["engine.log", "engine"])
@pytest.mark.parametrize("setting", ["on_request = true", 'links = "unmetered_only"'])
def test_rotated_file_keeps_the_rule_and_the_requests_of_its_log(testbed, name, setting):
    agent = Agent(open_route(testbed), f'rule = [{{pattern = "{name}", {setting}}}]\n')
    writer = start_writer(testbed, agent.spool, name, "--max-size", 1200)
    writer.popen.communicate(make_lines(0, 300).encode())
    agent.add_file("probe", 10, age_s=0)
    agent.start("--metered", "lo")
    agent.wait_for_log('saved "probe"')
    assert [version["name"] for version in agent.list_versions()] == ["probe"]
    result = agent.route.server.run_admin("request", "--truck", "truck-1", "--wait", name)
    assert result.returncode == 0, result.stderr
    assert [version["complete"] for version in agent.list_versions()] == [True] * 4


def test_refuses_a_second_writer_and_names_outside_the_spool(testbed, spool):
    start_writer(testbed, spool, "engine.log").popen.stdin.write(b"first\n")
    wait_until(lambda: read_generations(spool), "the first line")
    for name, directory in [("engine.log", spool), ("../a", spool), ("a/../../b", spool),
                            (spool / "a", spool), ("a/", spool), ("n" * 255, spool),
                            ("a", spool / "absent")]:
        assert testbed.run_haul("log", name, "--spool-dir", directory).returncode == 2, name


@pytest.mark.privileged
def test_waits_for_free_space(testbed, spool):
    mount_file_system(testbed, spool, "-t", "tmpfs", "-o", "size=64k", "tmpfs")
    (spool / "filler").write_bytes(bytes(48 * 1024))
    writer = start_writer(testbed, spool, "engine.log")
    writer.popen.stdin.write(make_lines(0, 3000).encode())
    writer.popen.stdin.close()
    writer.wait_for_log("waiting for free space")
    (spool / "filler").unlink()
    assert writer.wait() == 0, writer.describe()
    assert "".join(read_generations(spool)) == make_lines(0, 3000)
