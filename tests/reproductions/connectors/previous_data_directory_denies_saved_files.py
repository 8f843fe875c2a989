"""P7, L1, U6, U7: a cluster that returns to the previous copy of its data directories trusts it.

Steps: three servers export to S3. Each is stopped, its directory is copied to a new disk (O10), and
`data_dir` is changed. The cluster exports later.bin and a new engine.log, and removes report.bin.
The new disks are lost, and `data_dir` is changed back to the old copies. S3 answers throughout.
Expected: as for any old backup (docs/export.md: no action), the manifests complete the index.
Actual: the servers are ready, deny later.bin, return the old engine.log and list report.bin.
Control: the old copies are moved to the new path instead.
"""
import shutil
import time

from harness import (Minio, Violation, make_content, run_command, run_script, start_cluster,
                     start_servers)


def main(is_control):
    config = Minio().get_config()
    servers = start_cluster([1, 2, 3], config)
    servers[0].export_files({"report.bin": make_content("report"), "engine.log": make_content(1)})
    old_paths = [server.data_directory for server in servers]
    for server in servers:
        server.stop()
    for server, old_path in zip(servers, old_paths):
        server.data_directory = old_path.with_name(f"{server.name}-new-disk")
        run_command("cp", "-a", old_path, server.data_directory)
    start_servers(servers, config)
    files = {"later.bin": make_content("later"), "engine.log": make_content(2)}
    servers[0].export_files(files)
    assert servers[0].remove_file("report.bin", make_content("report")).returncode == 0
    for server in servers:
        server.stop()
    for server, old_path in zip(servers, old_paths):
        shutil.rmtree(server.data_directory)
        if is_control:
            old_path.rename(server.data_directory)
        else:
            server.data_directory = old_path
    start_servers(servers, config)
    time.sleep(10)
    failures = []
    for name, content in files.items():
        result = servers[0].get_file(name)
        if result.stdout != content:
            failures.append(f"get {name} exits {result.returncode} with other content")
    if any(upload["name"] == "report.bin" for upload in servers[0].list_uploads()):
        failures.append("the removed report.bin is listed")
    if failures:
        raise Violation(f"{'; '.join(failures)}; warnings={servers[0].get_warnings()}")
    return "the index was completed from the manifests"


run_script(main)
