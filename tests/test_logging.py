"""A full or unread stderr changes no result."""

import fcntl
import os
import signal
import subprocess

from harness import open_route, wait_until
from harness.admin_api import send_request
from harness.agents import Agent
from harness.monitoring import MonitoredServer


def open_full_pipe(testbed):
    """Returns the reader and the writer of a pipe without free space."""
    reader, writer = (testbed.enter_context(open(descriptor, mode, buffering=0))
                      for descriptor, mode in zip(os.pipe(), ("rb", "wb")))
    writer.write(b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    return reader, writer


def test_exit_code_does_not_depend_on_stderr(testbed):
    server = MonitoredServer(testbed)
    closed_reader, broken_writer = open_full_pipe(testbed)
    closed_reader.close()
    with open("/dev/full", "wb") as full_device:
        for stderr in (full_device, broken_writer, open_full_pipe(testbed)[1]):
            assert testbed.run_haul("get", *server.get_admin_arguments(), "--truck", "truck-1",
                                    "absent", stderr=stderr).returncode == 3
        result = testbed.run_haul("credentials", "list", "--dir", testbed.authority_directory,
                                  stdout=full_device)
    assert result.returncode == 1 and "No space left" in result.stderr


def test_agent_uploads_and_stops_while_its_log_is_not_read(testbed):
    agent = Agent(open_route(testbed, "udp", {"paths": [{"name": "a"}]}))
    for index in range(20):
        agent.add_file(f"{index}.log", 100)
    agent.process = agent.route.start_client(
        "agent", "--spool-dir", agent.spool, "--state-dir", agent.state_directory,
        stderr=open_full_pipe(testbed)[1])
    agent.wait_until_empty()
    assert agent.process.stop() == 0


def test_server_counts_the_messages_that_it_discards(testbed):
    server = MonitoredServer(testbed)
    server.process.stop()
    reader, writer = open_full_pipe(testbed)
    server.process = testbed.start_haul("serve", *server.arguments, stderr=writer)
    server.wait_for_metric("ready")
    # The server logs each name, so these requests exceed its queue of 1 MiB.
    for _ in range(30):
        send_request(server, "/v1/upload",
                     {"truck": "truck-1", "upload_id": "0" * 32, "name": "n" * 50_000}, "DELETE")
    server.save_file()
    collector = testbed.start_process("cat", ["cat"], stdin=reader, stderr=subprocess.DEVNULL)

    def is_loss_reported():
        server.process.send_signal(signal.SIGHUP)
        return "log messages were discarded" in collector.read_stdout()
    wait_until(is_loss_reported, "the count of discarded messages")
