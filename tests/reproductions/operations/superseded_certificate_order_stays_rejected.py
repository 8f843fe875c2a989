"""A truck with newer, locally installed credentials reports an old certificate order as rejected.

Steps: `fleet renew` renews a truck over the air. Its computer is replaced: the old key is revoked,
and the agent starts with new credentials and an empty state. `fleet renew` runs again.
With `--parked`, the truck is offline during `fleet renew`, and gets `credentials renew` instead.
Expected: the healthy truck has no refused order.
Actual: the certificate order is `rejected`, and `fleet renew` exits 0 without replacing it.
Control: there is no renewal over the air.
"""

import shutil
import sys
import time

from fleet_harness import IS_CONTROL, TRUCK, Agent, Server
from fleet_harness import issue_credentials, run_credentials, run_scenario, wait_until

IS_PARKED = "--parked" in sys.argv


def check_certificate_order():
    server = Server().start()
    server.wait_until_ready()
    agent = Agent([server], day_count=20).start()
    wait_until(server.get_truck, "the first report")
    time.sleep(2)  # Certificates are ordered by not_before, in seconds.
    if IS_PARKED:
        agent.stop()
    if not IS_CONTROL:
        server.run_admin("fleet renew", "--dir", "ca")
        if not IS_PARKED:
            server.wait_until_applied("certificate")
    time.sleep(2)
    if IS_PARKED:
        run_credentials("renew", "--role", "truck", "--name", TRUCK, "--output", "renewal")
        shutil.copytree("renewal", agent.credentials, dirs_exist_ok=True)
    else:
        agent.stop()
        run_credentials("revoke", "--name", TRUCK)
        server.install_file("ca/crl.pem")
        for directory in (agent.credentials, agent.state_directory):
            shutil.rmtree(directory)
            directory.mkdir()
        issue_credentials("truck", TRUCK)
    path = agent.start().add_file("engine.log")
    wait_until(lambda: not path.exists(), "the upload of engine.log")
    renewal = server.run_admin("fleet renew", "--dir", "ca")
    time.sleep(15)
    order = server.get_document("certificate")
    return order.get("state") != "rejected", f"order={order} renewal={renewal.stdout.strip()!r}"


run_scenario(check_certificate_order)
