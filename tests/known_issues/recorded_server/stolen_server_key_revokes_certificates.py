"""S4: a server's key, without the authority's, suffices to revoke a truck everywhere.

Steps: stop one of three servers. In its stead, run a server with a copy of its credentials, an
empty data directory, and a list in which another authority revokes the serial number of truck-1.
Replace it by the original server again.
Expected: the other two servers, which never trusted that authority, accept truck-1.
Actual: both refuse it. Control: the list is not installed.
"""
import shutil
from pathlib import Path

from harness import (
    HAUL,
    IS_CONTROL,
    Process,
    get_credentials,
    get_truck_options,
    require_condition,
    run_command,
    run_haul,
    run_isolated,
    start_cluster,
    wait_until,
)


def run_scenario():
    *servers, original = start_cluster()
    original.send_file("before", b"before")
    original.stop()
    credentials = get_credentials("server", original.name)
    shutil.copytree(credentials, "copied-credentials")
    config = Path(f"{original.name}.toml").read_text()
    config = config.replace(str(credentials), "copied-credentials")
    config = config.replace(str(original.data_directory), "copied-data")
    run_command(HAUL, "credentials", "init", "--dir", "other-ca")
    shutil.copytree("ca/issued", "other-ca/issued", dirs_exist_ok=True)  # Contains no key.
    run_command(HAUL, "credentials", "revoke", "--dir", "other-ca", "--name", "truck-1")
    with open("copied-credentials/ca.pem", "a") as authorities:
        authorities.write(Path("other-ca/ca.pem").read_text())
    if not IS_CONTROL:
        shutil.copy("other-ca/crl.pem", "copied-credentials")
    Path("copy.toml").write_text(config)
    copy = Process("copy", [*original.command[:-1], "copy.toml"]).start()
    require_condition(original.is_ready, 40, "the readiness of the server with the copied key")
    Path("after").write_bytes(b"after")

    def send_to_each_server():
        return [run_haul("send", "after", *get_truck_options([server])) for server in servers]

    def is_refused():
        return all(
            result.returncode and b"revoked" in result.stderr for result in send_to_each_server()
        )

    wait_until(is_refused, 15)
    copy.stop()
    original.start().wait_until_ready()
    results = [(result.returncode, result.stderr) for result in send_to_each_server()]
    return is_refused(), f"send: {results=}"


run_isolated(run_scenario)
