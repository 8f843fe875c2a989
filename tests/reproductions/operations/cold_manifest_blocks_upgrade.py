"""A single server upgraded from 0.1.1 stays unready if one old manifest is in cold storage.

Steps: 0.1.1 exports a file. A bucket-wide lifecycle rule moves the existing objects, manifests
included, to cold storage. 0.1.1 exports a second file. Upgrade the server, whose disk is intact.
Expected: the server becomes ready, as 0.2.0 does.
Actual: it reports "rebuilding the index" and answers nothing.
Control: the transition omits the objects below `.haul/`.
"""

import harness
from cold_storage import ColdStorage
from harness import Server, Violation, make_content, run_command, run_script

PREVIOUS_HAUL = "build/releases/0.1.1/haul"


def check_upgrade(is_control):
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    storage = ColdStorage()
    new_haul, harness.HAUL = harness.HAUL, PREVIOUS_HAUL
    server = Server().start(storage.get_config()).require_readiness()
    server.export_files({"old.mp4": make_content(1)})
    storage.transition_objects(includes_metadata=not is_control)
    server.export_files({"new.mp4": make_content(2)})
    server.stop()
    harness.HAUL = new_haul
    is_ready = server.start(storage.get_config()).wait_for_readiness(40)
    message = (
        f"is_ready={is_ready} get exit_code={server.get_file('new.mp4').returncode} "
        f"warnings={server.get_warnings()}"
    )
    if not is_ready:
        raise Violation(message)
    return message


run_script(check_upgrade)
