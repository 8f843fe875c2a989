"""C5: `cluster remove` may be repeated.

Steps: on four servers with etcd, run `cluster remove ingest-4` twice.
Expected: both exit 0. Control: `cluster drain` twice.
Actual: the repetition exits 3.
"""
from harness import (IS_CONTROL, Cluster, describe_result, require_success, run_haul, run_isolated)


def run_scenario(directory):
    cluster = Cluster(directory, 4, use_etcd=True).start()
    arguments = ["cluster", "drain" if IS_CONTROL else "remove", "ingest-4",
                 "--etcd", cluster.ETCD_URL]
    require_success(run_haul(*arguments))
    repetition = run_haul(*arguments)
    return repetition.returncode != 0, f"repetition: {describe_result(repetition)}"


run_isolated(run_scenario)
