"""F3, F5, L1: a request for a closed `*.part` file exits 3, and `list --on-truck` omits the file.

Steps: a recorder loses power and leaves `camera/1402.mp4.part`, which the agent would upload after
an idle hour. Ten minutes later, list the spool and request that file.
Expected: the listing shows it, and the request uploads it or waits for it.
Actual: the listing is empty, and `request --wait` exits 3, "no file on the truck matches".
Control: the file is named `camera/1402.mp4`.
"""

from harness import IS_CONTROL, TRUCK, Agent, Server, run_scenario

NAME = "camera/1402.mp4" if IS_CONTROL else "camera/1402.mp4.part"


def check_request():
    server = Server().start()
    agent = Agent([server], '[[rule]]\npattern = "camera/*"\non_request = true\n')
    path = agent.add_file(NAME, age_s=600)
    agent.start()
    listing = server.read_objects("list", "--truck", TRUCK, "--on-truck", "--refresh")
    exit_code, message = server.request_files(NAME)
    return exit_code != 3, (f"listed_names={[entry['name'] for entry in listing]} "
                            f"exit_code={exit_code} {message!r} is_on_truck={path.exists()}")


run_scenario(check_request)
