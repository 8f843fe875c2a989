"""C8, C2, P9: a server that starts on an empty disk is refilled, and the others answer as before.

Steps: ingest-3 is replaced by a host that ran as a single server before, as in a trial. Its data
directory is emptied; the hidden marker in `state_dir` stays. Control: it ran nothing before.
Expected: once it is ready and repaired, ingest-1 lists the files, and calls other names absent.
Actual: on every server, `list` exits 75, and so does `get` of an unknown name.
"""
import shutil
import time

from harness import (EXIT_NOT_FOUND, IS_CONTROL, Cluster, describe_result, require_success,
                     run_isolated)


def run_scenario(directory):
    cluster = Cluster(directory).start()
    require_success(cluster.send_file("clip", b"content"))
    server = cluster.wait_for_repair().servers[2]
    server.stop()
    shutil.rmtree(server.data_directory)
    (directory / "new-state").mkdir()
    state_setting = f'state_dir = "{directory}/new-state"\n'
    cluster_config = state_setting + server.config_path.read_text()
    if not IS_CONTROL:
        server.cluster_table = ""
        server.write_config(state_setting)
        server.start().wait_for_readiness()
        time.sleep(2)
        server.stop()
        shutil.rmtree(server.data_directory)
    server.config_path.write_text(cluster_config)
    server.start()
    cluster.wait_for_repair()
    time.sleep(5)
    listing = cluster.run_admin_command("list")
    download = cluster.run_admin_command("get", "unknown")
    return listing.returncode != 0 or download.returncode != EXIT_NOT_FOUND, (
        f"on ingest-1, get: exit_code={download.returncode}; list: {describe_result(listing)}")


run_isolated(run_scenario)
