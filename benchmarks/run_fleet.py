#!/usr/bin/python3
"""Runs one role of the fleet benchmark on this host; see docs/performance.md.

It starts nothing on other hosts. Hosts may be 127.0.0.N, to run every role on one machine.
"""

import argparse
import math
import os
import sys
from pathlib import Path
from typing import NoReturn

from fleet import host_usage, monitor, phases, report
from fleet.bucket import Bucket
from fleet.plan import BUCKET_PORT, METRICS_PORT, SINK_PORT, Plan
from fleet.real_agent import RealAgent
from fleet.sink import Sink

DEFAULT_BINARY = Path(__file__).resolve().parents[1] / "build/release/haul"


def execute_command(command: list[object]) -> NoReturn:
    os.execvp(str(command[0]), [str(argument) for argument in command])


def parse_fault(text: str) -> report.Fault:
    start_s, end_s, *addresses = text.split(",")
    return report.Fault(float(start_s), float(end_s), addresses)


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plan-dir", type=Path, default=Path("fleet-plan"))
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--server-count", type=int, help="use the first N servers (default: all)")
    parser.add_argument("--output-dir", type=Path, default=Path("."))
    roles = parser.add_subparsers(dest="role", required=True)

    prepare = roles.add_parser("prepare", help="write the plan directory, for every host")
    for option in ("--servers", "--etcd"):
        prepare.add_argument(option, nargs="+", default=[], metavar="HOST")
    prepare.add_argument("--bucket", default="", metavar="HOST", help="for runs with export")
    roles.add_parser("init", help="store the map in etcd, and wait for the servers")
    etcd = roles.add_parser("etcd", help="run one etcd member")
    serve = roles.add_parser("serve", help="run one server")
    roles.add_parser("bucket", help="run the sinks' shared state")
    sink = roles.add_parser("sink", help="run a server's export target; prints JSON lines")
    load = roles.add_parser("load", help="run one generator; prints JSON lines")
    agent = roles.add_parser("agent", help="run one real agent; prints JSON lines")
    for option, default_s in (("--duration", 60), ("--rotation-interval", 15), ("--drain", 120)):
        agent.add_argument(option, type=float, default=default_s, metavar="SECONDS")
    for role in (etcd, serve, sink, load, agent):
        role.add_argument("index", type=int)
    for role in (etcd, serve, agent):
        role.add_argument("--data-dir", type=Path, required=True)
    serve.add_argument("--export", action="store_true", help="export to the sinks, and evict")
    serve.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="TOML")
    sink.add_argument("--keep", default="/recorded-",
                      help="objects with this in their key outlive their sink")
    load.add_argument("options", nargs=argparse.REMAINDER, help="for haul load")
    sampler = roles.add_parser("monitor", help="sample every server; prints JSON lines")
    usage = roles.add_parser("usage", help="sample this host's resources; prints JSON lines")
    usage.add_argument("host_role", help="`server` with the server's index, or any other name")
    usage.add_argument("index", type=int)
    for role in (sampler, usage):
        role.add_argument("--interval", type=float, default=2, metavar="SECONDS")
        role.add_argument("--duration", type=float, required=True, metavar="SECONDS")
    roles.add_parser("phases", help="show where the time went, from the same files as `report`")
    merger = roles.add_parser("report", help="merge every *.jsonl below --output-dir")
    merger.add_argument("--fault", action="append", default=[], type=parse_fault,
                        metavar="START,END,IP...", help="report the commit gaps in these seconds")
    merger.add_argument("--arrivals", nargs=2, type=float, default=[0, math.inf],
                        metavar="SECOND", help="count only the files queued between these times")
    merger.add_argument("--sample-step", type=int, default=5, help="samples per timeline row")
    comparer = roles.add_parser("compare", help="time to saved with and without a repeated fault")
    comparer.add_argument("faults", nargs="+", type=parse_fault, metavar="START,END")
    return parser


def run_planned_role(plan: Plan, arguments: argparse.Namespace) -> None:
    server_count = arguments.server_count or len(plan.servers)
    if arguments.role == "init":
        plan.initialize_cluster(server_count, arguments.output_dir)
        monitor.wait_until_ready(plan.list_addresses(METRICS_PORT, server_count), timeout_s=60)
    elif arguments.role == "etcd":
        execute_command(plan.build_etcd_command(arguments.index, arguments.data_dir))
    elif arguments.role == "serve":
        execute_command(plan.build_server_command(arguments.index, arguments.data_dir,
                                                  arguments.export, arguments.set))
    elif arguments.role == "load":
        execute_command(plan.build_load_command(arguments.index, server_count,
                                                arguments.output_dir) + arguments.options)
    elif arguments.role == "agent":
        RealAgent(plan, arguments.index, server_count, arguments.data_dir).run_workload(
            arguments.duration, arguments.rotation_interval, arguments.drain)
    elif arguments.role == "bucket":
        execute_command(plan.build_bucket_command())
    elif arguments.role == "sink":
        Sink(plan.servers[arguments.index], SINK_PORT, arguments.keep,
             Bucket(plan.bucket, BUCKET_PORT)).serve_forever()
    else:
        monitor.print_samples(plan.list_addresses(METRICS_PORT, server_count), arguments.interval,
                              arguments.duration)


def main() -> int:
    arguments = build_parser().parse_args()
    if arguments.role == "report":
        return 0 if report.print_report(arguments.output_dir, arguments.fault, arguments.arrivals,
                                        arguments.sample_step) else 1
    if arguments.role == "compare":
        report.print_comparison(arguments.output_dir, arguments.faults)
    elif arguments.role == "phases":
        phases.print_phases(arguments.output_dir)
    elif arguments.role == "usage":
        host_usage.print_usage(arguments.host_role, arguments.index, arguments.interval,
                               arguments.duration)
    elif arguments.role == "prepare":
        Plan(arguments.plan_dir, arguments.binary, arguments.servers, arguments.etcd,
             arguments.bucket).write_directory()
    else:
        run_planned_role(Plan.load(arguments.plan_dir, arguments.binary), arguments)
    return 0


if __name__ == "__main__":
    sys.exit(main())
