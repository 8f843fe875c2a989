"""A truck does not need the right date.

Steps: the server's certificate is valid for 30 more days, and the truck's for longer. Start an
agent whose clock has been 90 days ahead since the boot, with one file. Control: 10 days ahead.
Expected: the file is saved.
Actual: the agent takes the server's certificate for expired, and keeps the file.
"""

import shutil

from harness import (
    IS_CONTROL, Agent, FakeClock, Server, issue_credentials, poll_until, run_scenario)

DAY_S = 86_400


def check_upload():
    server = Server()
    agent = Agent([server])
    shutil.rmtree(server.credentials)
    issue_credentials("server", server.name, 30)
    server.start()
    path = agent.add_file("clip.mp4")
    agent.start(FakeClock((10 if IS_CONTROL else 90) * DAY_S).prefix)
    is_saved = poll_until(lambda: not path.exists(), 25)
    return is_saved, f"is_saved={is_saved}"


run_scenario(check_upload)
