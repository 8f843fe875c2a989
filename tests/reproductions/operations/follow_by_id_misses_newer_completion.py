"""O1: `get --follow --upload-id` of an abandoned version never ends.

Steps: an agent commits a line of a followed log and is killed. Start `get --follow --upload-id`.
Then `send` completes a newer version of that name.
Expected: `get` fails, since a newer version has completed first.
Actual: it keeps waiting.
--control: without --upload-id.
"""
import signal
import time

from harness import (HAUL, IS_CONTROL, TRUCK, Agent, Process, Server, require_condition,
                     run_isolated, wait_until)


def check():
    server = Server(1).start().wait_until_ready()
    agent = Agent(server, 'rule = [{pattern = "*.log", follow = true}]\n').start()
    log = open(agent.spool / "engine.log", "wb", buffering=0)
    log.write(b"line\n")
    [version] = require_condition(server.list_versions, 30, "the commit of the line")
    agent.stop(signal.SIGKILL)
    options = [] if IS_CONTROL else ["--upload-id", version["upload_id"]]
    follower = Process("get", [HAUL, "get", "--follow", "--truck", TRUCK, *options, "engine.log",
                               *server.get_admin_options()]).start()
    time.sleep(2)
    server.send_file("engine.log", b"newer content\n")
    has_ended = wait_until(lambda: not follower.is_running(), 20)
    return not has_ended, f"exit_code={follower.handle.poll()} within 20 s of the newer completion"


run_isolated(check)
