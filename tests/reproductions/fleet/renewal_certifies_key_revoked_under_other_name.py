"""S4: `renew` certifies a revoked key that also has a certificate under another name.

Steps: enrol a unit as truck-1, and later as truck-2, which keeps its key. Revoke truck-2. Then
run `credentials renew` for truck-1, and send a file with the revoked key.
Expected: "`renew` and `sign` refuse a revoked key" (docs/security.md).
Actual: `renew` exits 0, and the revoked key uploads with the new certificate.
Control: the renewal is for truck-2, the name in the revocation.
"""

import shutil
from pathlib import Path

from harness import IS_CONTROL, Server, run_credentials, run_haul, run_scenario


def enrol_truck(name):
    Path("unit.csr").write_text(run_haul("enrol", "--credentials", "unit", "--name", name).stdout)
    run_credentials("sign", "--role", "truck", "--name", name, "--output", name, "unit.csr")
    shutil.copytree(name, "unit", dirs_exist_ok=True)


def check_renewal():
    server = Server().start()
    enrol_truck("truck-1")
    enrol_truck("truck-2")
    assert server.send_file("unit") == 0
    run_credentials("revoke", "--name", "truck-2")
    server.install_file("ca/crl.pem")
    assert server.send_file("unit") != 0
    result = run_credentials("renew", "--role", "truck", "--name",
                             "truck-2" if IS_CONTROL else "truck-1", "--output", "renewal",
                             check=False)
    if result.returncode != 0:
        return True, f"`renew` was refused: {result.stderr.strip()!r}"
    shutil.copytree("renewal", "unit", dirs_exist_ok=True)
    exit_code = server.send_file("unit")
    return exit_code != 0, f"`renew` exited with 0, and `send` with the revoked key: {exit_code}"


run_scenario(check_renewal)
