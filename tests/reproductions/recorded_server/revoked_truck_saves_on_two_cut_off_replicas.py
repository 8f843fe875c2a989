"""S4: a revocation installed on one server applies on all.

Steps: in a cluster of five, a partition separates two of a truck's replicas from the other three
servers, which then revoke the truck. The truck sends a file to the two, and the partition ends.
Expected: send fails. Actual: send exits 0, and a server of the majority returns the file.
Control: no partition.
"""
import shutil
import signal

from harness import (HAUL, IS_CONTROL, add_drop_rules, block_trucks, delete_drop_rules,
                     get_credentials, require_condition, run_command, run_isolated, start_cluster,
                     wait_until)


def run_scenario():
    servers = start_cluster(5)

    def list_replicas():
        return [server for server in servers if server.get_metrics().get("stored_bytes")]

    servers[0].send_file("probe", b"probe")
    require_condition(lambda: len(list_replicas()) == 3, 40, "three copies of probe")
    minority = list_replicas()[:2]
    majority = [server for server in servers if server not in minority]
    block_trucks(majority)
    if not IS_CONTROL:
        add_drop_rules("peers", [
            f"meta skgid {source.group_id} tcp dport {destination.peer.split(':')[1]}"
            for source in servers for destination in servers
            if (source in minority) != (destination in minority)])
    run_command(HAUL, "credentials", "revoke", "--dir", "ca", "--name", "truck-1")
    shutil.copy("ca/crl.pem", get_credentials("server", majority[0].name))
    majority[0].handle.send_signal(signal.SIGHUP)
    require_condition(lambda: all(server.get_metrics().get("revoked_certificates")
                                  for server in (servers if IS_CONTROL else majority)),
                      40, "the revocation on all connected servers")
    exit_code = minority[0].send_file("report", b"revoked", must_succeed=False)
    if not IS_CONTROL:
        delete_drop_rules("peers")
    is_readable = exit_code == 0 and wait_until(
        lambda: majority[0].run_admin_command("get", "report").stdout == b"revoked", 20)
    return exit_code == 0, f"send after the revocation: {exit_code=}; {is_readable=}"


run_isolated(run_scenario)
