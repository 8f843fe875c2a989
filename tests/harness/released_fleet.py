"""Writes what a release stores about a fleet, which test_released_fleet.py opens.

    cd tests
    HAUL_BINARY=RELEASE python3 -m harness.released_fleet released_data/VERSION-fleet.tar.xz

The archive has the CA directory and every holder's credentials, `servers-3` as in released_data.py,
and the release's own answers in `expected.json`. Its keys protect nothing else.
"""

import argparse
import json
import shutil
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any

from harness.ingest_tier import read_status
from harness.processes import wait_until
from harness.released_data import SampleTier, write_source_file
from harness.testbed import DEFAULT_TRUCK, Server, Testbed

# The first is in the CA's crl.pem. That of the second was lost, as by a restore of the CA.
REVOKED_TRUCKS = ("revoked", "revoked-without-list")
OFFLINE_TRUCK = "offline"
HELD_FILE_SIZE = 500
FLEET_CONFIG = 'rule = [{pattern = "*.raw", on_request = true}]\n'
QUERIES = {
    "trucks": ("fleet status", "--json"),
    "requests": ("fleet requests", "--json"),
    "listing": ("list", "--json", "--on-truck", "--truck", DEFAULT_TRUCK),
}
TEXT_QUERIES = {
    "fleet_configuration": ("fleet configuration",),
    "truck_configuration": ("fleet configuration", "--truck", DEFAULT_TRUCK),
}


def run_command(server: Server, command: str, *arguments: object) -> str:
    result = server.run_admin(command, *arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def read_answers(server: Server) -> dict[str, Any]:
    answers: dict[str, Any] = {name: run_command(server, *query)
                               for name, query in TEXT_QUERIES.items()}
    for name, query in QUERIES.items():
        answers[name] = [json.loads(line) for line in run_command(server, *query).splitlines()]
    return answers


def _write_orders(tier: SampleTier) -> None:
    testbed, server = tier.testbed, tier.servers[0]
    for text, arguments in ((FLEET_CONFIG, ()),
                            ('spool.settle_time = "1s"\n', ("--truck", DEFAULT_TRUCK))):
        path = testbed.make_path("configuration.toml")
        path.write_text(text)
        run_command(server, "fleet configure", *arguments, path)
    agent = tier.create_agent()
    agent.start()
    wait_until(lambda: run_command(server, *QUERIES["trucks"]).count('"applied"') == 2,
               "both configurations")
    for name in ("held.raw", "requested.raw"):
        write_source_file(testbed, name, HELD_FILE_SIZE).rename(agent.spool / name)
    run_command(server, "request", "--truck", DEFAULT_TRUCK, "--wait", "requested.raw")
    wait_until(lambda: agent.list_files() == {"held.raw"}, "the deletion of the saved file")
    run_command(server, *QUERIES["listing"], "--refresh")
    assert agent.process.stop() == 0
    (agent.state_directory / "control.sock").unlink(missing_ok=True)

    run_command(server, "request", "--truck", DEFAULT_TRUCK, "held.raw")
    testbed.get_credentials("truck", OFFLINE_TRUCK)
    request = json.loads(run_command(server, "request", "--truck", OFFLINE_TRUCK, "--json", "*"))
    run_command(server, "fleet cancel", "--truck", OFFLINE_TRUCK, request["id"])
    run_command(server, "fleet renew", "--dir", testbed.authority_directory,
                "--truck", DEFAULT_TRUCK, "--within-days", 1000, "--days", 2000)


def _revoke_trucks(tier: SampleTier) -> None:
    """No server keeps a crl.pem."""
    testbed = tier.testbed
    signed_truck, unsigned_truck = REVOKED_TRUCKS
    testbed.get_credentials("truck", signed_truck)
    lost_authority = testbed.make_path("lost-authority")
    for truck in REVOKED_TRUCKS:
        directory = testbed.authority_directory
        if truck == unsigned_truck:
            directory = shutil.copytree(directory, lost_authority)
            testbed.run_haul("credentials", "issue", "--dir", directory, "--role", "truck",
                             "--name", truck, "--output",
                             testbed.directory / f"credentials-truck-{truck}").check_returncode()
        testbed.run_haul("credentials", "revoke", "--dir", directory,
                         "--name", truck).check_returncode()
    list_path = shutil.copy(lost_authority / "crl.pem",
                            testbed.get_credentials("server", "server-0"))
    assert [server.process.stop() for server in tier.servers] == [0] * 3
    tier.start()
    wait_until(lambda: all(read_status(server)["metrics"]["revoked_certificates"] == 2
                           for server in tier.servers), "the revocations")
    Path(list_path).unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path)
    with (tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed,
          tarfile.open(parser.parse_args().archive, "w:xz") as archive):
        sample = testbed.directory / "servers-3"
        (sample / "export").mkdir(parents=True)
        tier = SampleTier(testbed, sample)
        tier.start()
        _write_orders(tier)
        _revoke_trucks(tier)
        expected = read_answers(tier.servers[0]) | {
            "unix_seconds": int(time.time()),
            "certificates": testbed.run_haul("credentials", "list", "--dir",
                                             testbed.authority_directory).stdout}
        assert [server.process.stop() for server in tier.servers] == [0] * 3
        (sample / "expected.json").write_text(json.dumps(expected, indent=1))
        for path in (sample, testbed.authority_directory, *testbed.directory.glob("credentials-*")):
            archive.add(path, path.name)


if __name__ == "__main__":
    main()
