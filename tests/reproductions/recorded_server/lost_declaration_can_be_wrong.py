"""P7 (RS5): no number of faults causes a wrong answer.

Steps: in a cluster of four, two replicas save report while the third is stopped. One of the two
loses its disk. The other is stopped with an intact disk, and `cluster remove --lost` names it.
Expected: get returns report, or is unavailable. Actual: get exits 3, "absent".
Control: that server restarts instead of being declared lost.
"""
import shutil

from harness import (ETCD_URL, IS_CONTROL, require_condition, run_haul, run_isolated,
                     start_cluster)

EXIT_ABSENT = 3


def run_scenario():
    servers = start_cluster(4, use_etcd=True)

    def list_replicas():
        return [server for server in servers if server.get_metrics().get("stored_bytes")]

    servers[0].send_file("probe", b"probe")
    require_condition(lambda: len(list_replicas()) == 3, 40, "three copies of probe")
    intact, wiped, stale = list_replicas()
    stale.stop()
    intact.send_file("report", b"report")
    intact.stop()
    wiped.stop()
    shutil.rmtree(wiped.data_directory)
    wiped.start()
    stale.start()
    if IS_CONTROL:
        intact.start()
    else:
        command = ["cluster", "remove", "--lost", intact.name, "--etcd", ETCD_URL]
        require_condition(lambda: run_haul(*command).returncode == 0, 40, "cluster remove --lost")
    results = []

    def is_answered():
        results.append(stale.run_admin_command("get", "report"))
        return results[-1].returncode in (0, EXIT_ABSENT)

    require_condition(is_answered, 40, "an answer to get")
    result = results[-1]
    return result.returncode == EXIT_ABSENT, f"get: {result.returncode=} {result.stderr=}"


run_isolated(run_scenario)
