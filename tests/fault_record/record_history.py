"""Runs clients against a cluster under faults, and records every request and result.

check_history.py judges the record. See README.md.
"""
import glob
import json
import os
import random
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import archives
from check_history import check_file, read_entries
from disk_probes import check_disks, run_age_erasure
from failing_items import FailingItemClients
from faults import DISK_SIZE_MIB, REPLACEMENT_TIMEOUT_S, FaultInjector, set_clock
from harness import (HAUL, MIB, Cluster, mount_ext4, mount_tmpfs, parse_json_lines, run_command,
                     run_haul, run_isolated)
from options import options
from overload import SERVER_PROCESSOR, run_overload
from policies import POLICY_TRUCKS, PolicyClients
from probes import PROBE_TABLES, Probes
from recorder import AGENT_TRUCK, TRUCKS, Recorder

OLD_RELEASE_DURATION_S = 30
RECORDED_TRUCKS = TRUCKS + [AGENT_TRUCK] + [archives.LARGE_TRUCK] * options.archive_commits


def create_cluster(directory):
    mount_tmpfs(directory, "3500m")
    mount_tmpfs(Path("/dev/shm"), "16m")
    archive = archives.DirectoryArchive(directory) if options.archive else None
    archive = archives.S3Archive(directory) if options.s3 else archive
    faketime_path = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    # The certificates must be valid by a slow clock.
    os.environ.update(LD_PRELOAD=faketime_path, FAKETIME="-3d")
    tables = options.config + "\n"
    if "outage" in options.faults:
        tables = f'replacement_timeout = "{REPLACEMENT_TIMEOUT_S}s"\n' + tables
    if archive:
        tables += '[export]\npartial_idle_time = "3s"\n'
        tables += "" if options.old_binary else format_export_settings()
        tables += archive.get_config()
    if options.servers > 1 and (archive or options.probes):
        tables = 'export_delay = "3s"\n' + tables
    tables += PROBE_TABLES * (options.probes or options.failing_items)
    cluster = Cluster(directory, options.servers, tables, use_etcd=options.servers > 3,
                      binary=options.old_binary or HAUL)
    cluster.archive = archive
    for server in cluster.servers:
        backing_directory = server.disk_directory.with_suffix(".backing")
        mount_tmpfs(backing_directory, f"{DISK_SIZE_MIB + 50}m")
        server.disk_directory.with_suffix(".image").symlink_to(backing_directory / "image")
        mount_ext4(server.disk_directory, f"{DISK_SIZE_MIB}M")
        run_command("mount", "-o", "remount,discard", server.disk_directory)
        set_clock(server, "+0")
        server.command = ["setpriv", f"--regid={server.port}", "--clear-groups", *server.command]
        if options.overload:
            server.command = ["taskset", "-c", SERVER_PROCESSOR, *server.command]
        if "clock" in options.faults:
            server.environment = {
                "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                "FAKETIME_TIMESTAMP_FILE": str(server.fault_path),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "NO_FAKE_STAT": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            }
        if "read_fault" in options.faults:
            environment = server.environment
            server.install_read_shim()
            server.environment["LD_PRELOAD"] += " " + environment.get("LD_PRELOAD", "")
            server.environment = environment | server.environment
    for role, name in [("operator", "operator"), ("viewer", "viewer")] + [
        ("truck", truck) for truck in RECORDED_TRUCKS + POLICY_TRUCKS + ["revoked-truck"]
    ]:
        cluster.get_credentials(role, name)
    run_command(HAUL, "credentials", "revoke", "--dir", directory / "ca", "--name", "revoked-truck")
    shutil.copy(directory / "ca/crl.pem", cluster.servers[0].credentials)
    del os.environ["LD_PRELOAD"], os.environ["FAKETIME"]
    return cluster.start()


def format_export_settings():
    """Those keys of [export] that release 0.2.1 refuses."""
    settings = f'catalog_delay = "{options.catalog_delay}"\n' if options.catalog_delay else ""
    return settings + "commit_through_archive = true\n" * options.archive_commits


def list_feature_metrics():
    """Each is above 0 at some time if the run has used its feature."""
    return [
        *["cataloged_uploads"] * bool(options.catalog_delay),
        *["cluster_chunked_bytes_total"] * options.archive_commits,
        *["retention_deleted_bytes_total"] * options.policies,
        *["waiting_trucks", "preemptions_total"] * options.overload,
    ]


def probe_policies(recorder, policies):
    """With an archive, reads the policies and files again after a rebuild, and loses an object."""
    policies.probe_final_state()
    if cluster_archive := recorder.cluster.archive:
        recorder.cluster.restart_on_empty_disks()
        policies.read_final_state()
        if not options.probes:
            keys = cluster_archive.list_keys(POLICY_TRUCKS[0])
            archives.probe_verification(recorder, next(key for key in keys if ".log" in key))


def run_scenario(directory):
    options.output.mkdir(parents=True, exist_ok=True)
    cluster = create_cluster(directory)
    recorder = Recorder(cluster)
    injector = FaultInjector(recorder)

    def run_revoked_truck():
        while recorder.is_running:
            time.sleep(3)
            recorder.send_version(
                {"truck": "revoked-truck", "name": "file", "seed": "", "size": 9},
                kill_delay_s=3,
                operation="revoked_send",
            )

    def run_forged_joins():
        result = run_haul(
            "load",
            "--network",
            "udp",
            "--json",
            "--ca-dir",
            directory / "ca",
            "--threads",
            1,
            "--connections",
            100,
            "--trucks",
            20,
            "--join-rate",
            50,
            "--forged-join-rate",
            1000,
            "--file-rate",
            20,
            "--file-size",
            9000,
            "--duration",
            options.duration,
            "--server",
            ",".join(server.listen for server in cluster.servers),
            timeout_s=options.duration + 100,
        )
        recorder.record("load", 0, summary=parse_json_lines(result.stdout)[-1])

    clients = [
        recorder.start_thread(*call)
        for call in [
            *[(recorder.run_sender, index) for index in range(2)],
            (recorder.run_agent,),
            *[(recorder.run_stream_sender,)] * 2,
            *[(recorder.run_reader,)] * 4,
            *[(recorder.run_remover,)] * 2,
            (run_revoked_truck,),
            *[(run_age_erasure, recorder)] * options.disk_probes,
            *[(run_forged_joins,)] * options.forged_joins,
            *[(archives.run_large_sender, recorder)] * options.archive_commits,
        ]
    ]
    if options.old_binary:
        time.sleep(OLD_RELEASE_DURATION_S)
        for server in cluster.servers:
            server.config_path.write_text(server.config_path.read_text().replace(
                "[export]\n", "[export]\n" + format_export_settings()))
        injector.upgrade_servers()
    has_intact_archive = cluster.archive and not (options.probes or options.archive_moves)
    clients += [
        recorder.start_thread(*call)
        for call in [
            (archives.record_feature_metrics, recorder, list_feature_metrics()),
            *[(archives.run_archive_moves, recorder, injector)] * options.archive_moves,
            *[(archives.run_verifications, recorder)] * bool(has_intact_archive),
            *[(archives.finish_upgrade_verification, recorder, injector)]
            * bool(has_intact_archive and options.old_binary),
            *[(run_overload, recorder, 0.8 * options.duration)] * options.overload,
        ]
    ]
    policies = PolicyClients(recorder) if options.policies else None
    clients += policies.start_clients() if policies else []
    clients += FailingItemClients(recorder).start_clients() if options.failing_items else []
    probes = Probes(recorder, options.archive) if options.probes else None
    clients += probes.start_clients() if probes else []
    time.sleep(options.duration if options.control else 3)
    skipped_kinds = ["membership"] * (not cluster.use_etcd)
    skipped_kinds += ["missing_archive"] * (not options.archive)
    skipped_kinds += ["archive_outage"] * (not options.s3)
    fault_lists = [[kind for kind in options.faults.split(",") if kind not in skipped_kinds]]
    fault_lists += [["kill", "pause", "partition", "cut_link", "power_loss"]] * options.overlap
    for thread in [recorder.start_thread(injector.run_faults, kinds) for kinds in fault_lists]:
        thread.join()
    recorder.is_running = False
    if shutil.disk_usage(directory).free < 100 * MIB:
        raise RuntimeError("the tmpfs below the disk images is full; lower --duration")
    for thread in clients:
        thread.join()
    if "interrupted_handoff" in options.faults:
        injector.restore_members()
    injector.wait_for_repair(60)
    if "corrupt" in options.faults:
        # Damage is a fault until a read has found it, and the repair has replaced it.
        for version in recorder.streams:
            recorder.read_version(version, "partial", server=cluster.servers[0], finds_damage=True)
        injector.wait_for_repair(60)
    for server in cluster.servers:
        if server.handle.poll() is not None:
            recorder.record("crash", 0, server=server.name, exit_code=server.handle.returncode)
    members = [server for server in cluster.servers if server is not injector.drained_server]

    def read_final_version(version):
        for mode in ["hash"] + ["partial"] * (version in recorder.streams):
            recorder.read_version(version, mode, server=random.choice(members), is_final=True)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(read_final_version, recorder.versions))
    for server in members:
        for truck in RECORDED_TRUCKS:
            recorder.read_version({"truck": truck}, "list", server=server, is_final=True)
    history_path = options.output / "history.jsonl"
    violation_count = options.disk_probes and check_disks(recorder, history_path, options.archive)
    if policies:
        probe_policies(recorder, policies)
    if probes:
        probes.probe_directory_lock(members[0])
        probes.probe_exports(TRUCKS + [AGENT_TRUCK])
        probes.probe_revocation(members[-1])
        if options.archive:
            probes.probe_rebuild(TRUCKS + [AGENT_TRUCK])
        elif options.servers <= 3:
            probes.probe_free_space()
    for path in directory.glob("*.log"):
        shutil.copy(path, options.output)
    for server in cluster.servers:
        (options.output / f"{server.name}.metrics").write_text(json.dumps(server.get_metrics()))
    if recorder.errors:
        raise RuntimeError("\n".join(recorder.errors))
    violation_count += check_file(history_path)
    if violation_count:
        for server in cluster.servers:
            server.stop(signal.SIGKILL)
            run_command(
                "cp", "-a", "--sparse=always", server.data_directory, options.output / server.name
            )
        if options.archive:
            run_command("cp", "-a", directory / "archive-device", options.output)
    fault_count = sum(entry["operation"] == "fault" for entry in read_entries(history_path))
    return violation_count > 0, f"{fault_count=} {violation_count=} arguments={sys.argv[1:-1]}"


run_isolated(run_scenario)
