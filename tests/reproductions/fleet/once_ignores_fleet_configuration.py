"""With a new state, `agent --once` uploads a file that the fleet's configuration holds.

Steps: the fleet's configuration has `on_request` for *.mp4, and the agent applies it. The state
directory is replaced by an empty one, and `agent --once` runs without a local `on_request` rule.
Expected: engine.log is uploaded, and clip.mp4 stays on the truck.
Actual: `--once` opens no control connection, and uploads both.
Control: the state directory is kept.
"""

import shutil

from harness import IS_CONTROL, ON_REQUEST, TRUCK, Agent, Server, run_haul, run_scenario


def check_held_file():
    server = Server().start()
    server.wait_until_ready()
    server.set_configuration(ON_REQUEST, "--truck", TRUCK)
    agent = Agent([server]).start()
    server.wait_until_applied("truck_configuration")
    agent.stop()
    if not IS_CONTROL:
        shutil.rmtree(agent.state_directory)
        agent.state_directory.mkdir()
    path = agent.add_file("clip.mp4")
    agent.add_file("engine.log")
    run_haul("agent", "--once", "--config", agent.config_path, "--spool-dir", agent.spool,
             "--state-dir", agent.state_directory, "--credentials", agent.credentials)
    saved_names = server.list_saved_names()
    assert "engine.log" in saved_names, f"saved_names={saved_names} lacks engine.log"
    return "clip.mp4" not in saved_names, f"saved_names={saved_names} is_on_truck={path.exists()}"


run_scenario(check_held_file)
