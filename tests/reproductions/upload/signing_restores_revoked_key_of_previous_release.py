"""S4, docs/security.md#revoke-a-certificate: `sign` refuses a revoked key.

PREVIOUS_HAUL (0.2.0) issues a truck's key after a backup of the CA directory. The restored
directory revokes it with --admin, and the server refuses the truck. The truck enrols again with the
same key. Expected: `sign` refuses it. Actual: the revoked key saves files again.
With --control, HAUL issues the key.
"""

import os
import shutil
from pathlib import Path

import harness


def run_enrolment():
    server = harness.Server().start()
    server.wait_until_ready()
    shutil.copytree("ca", "ca-backup")
    holder = ("--role", "truck", "--name", harness.TRUCK, "--output", "truck")
    issuer = harness.HAUL if harness.IS_CONTROL else os.environ["PREVIOUS_HAUL"]
    harness.run_command(issuer, "credentials", "issue", "--dir", "ca", *holder)
    if server.send_file("truck") != 0:
        raise RuntimeError("the truck cannot send before its revocation")
    server.run_admin("credentials revoke", "--dir", "ca-backup", "--name", harness.TRUCK)
    server.install_file("ca-backup/crl.pem")
    if server.send_file("truck") != 1:
        raise RuntimeError("the server does not refuse the revoked truck")
    request = harness.run_haul("enrol", "--credentials", "truck", "--name", harness.TRUCK)
    Path("request.csr").write_text(request.stdout)
    result = harness.run_credentials(
        "sign", *holder, "request.csr", authority="ca-backup", check=False
    )
    exit_code = server.send_file("truck")
    return exit_code == 1, f"sign: {result.returncode} {result.stdout!r}; send: {exit_code}"


harness.run_scenario(run_enrolment)
