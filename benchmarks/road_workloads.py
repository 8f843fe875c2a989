"""Workloads in which the conditions of a real road occur together.

Every modem has a varying rate, a deep queue, handovers and a NAT at once, and independently
may have a small MTU and a carrier middlebox. The probabilities are assumptions. The same seed
always gives the same file; the scenario is the seed modulo the number of scenarios.
"""
import math
import random
from typing import Any

Fields = dict[str, Any]
HORIZON_S = 240
SCENARIOS = ("highway", "rural", "carrier_proxy", "depot_arrival", "depot_departure")
VARIATIONS = ("lossless_handovers", "throttled_sim", "satellite", "shared_cell")
CARRIER_MIDDLEBOXES: list[Fields] = [
    {"type": "terminating_proxy"},
    {"type": "terminating_proxy", "buffer_bytes": 4_000_000},
    {"type": "strip_options", "scope": "syn"},
    {"type": "strip_options", "scope": "all"},
]


def draw_log_uniform(generator: random.Random, minimum: float, maximum: float) -> float:
    return round(math.exp(generator.uniform(math.log(minimum), math.log(maximum))), 4)


def draw_rate_steps(generator: random.Random, median_mbit: float, sigma: float) -> list[Fields]:
    """The logarithm of the rate is a first-order autoregressive process with deviation `sigma`."""
    steps: list[Fields] = []
    time_s, deviation = 0.0, 0.0
    while (time_s := time_s + generator.uniform(0.4, 2.5)) < HORIZON_S:
        deviation = 0.6 * deviation + 0.8 * generator.gauss(0, sigma)
        is_stalled = generator.random() < 0.06 * sigma
        rate_mbit = 0.04 if is_stalled else median_mbit * math.exp(deviation)
        steps.append({"at_s": round(time_s, 3), "rate_mbit": round(rate_mbit, 3)})
    return steps


def draw_handovers(generator: random.Random, mean_interval_s: float) -> list[Fields]:
    outages: list[Fields] = []
    time_s = 0.0
    while (time_s := time_s + 1.5 + generator.expovariate(1 / mean_interval_s)) < HORIZON_S:
        limits_s = (0.3, 1.4) if generator.random() < 0.15 else (0.04, 0.2)
        outages.append({"at_s": round(time_s, 3), "for_s": draw_log_uniform(generator, *limits_s)})
    return outages


def draw_modem(generator: random.Random, name: str, is_rural: bool) -> Fields:
    rate_mbit = draw_log_uniform(generator, *((0.5, 5) if is_rural else (4, 20)))
    middleboxes: list[Fields] = [{"type": "nat"}]
    if generator.random() < 0.3:
        middleboxes.append({"type": "rewrite_sequence"})
    return {
        "name": name, "rate_mbit": rate_mbit,
        "rate_steps": draw_rate_steps(generator, rate_mbit, 0.7),
        "rtt_ms": draw_log_uniform(generator, *((50, 350) if is_rural else (35, 110))),
        "jitter_ms": draw_log_uniform(generator, 3, 25),
        "loss": draw_log_uniform(generator, 0.0002, 0.01 if is_rural else 0.002),
        "loss_burst_packets": generator.randint(1, 4),
        "queue_ms": draw_log_uniform(generator, 300, 3000),
        "mtu": generator.choice([1500, 1500, 1500, 1430, 1400, 1320]),
        "outages": draw_handovers(generator, 15 if is_rural else 6),
        "middleboxes": middleboxes,
    }


def draw_wifi(generator: random.Random, is_arriving: bool) -> Fields:
    """The rate changes geometrically between 2% and 100% of the peak within a few seconds."""
    peak_mbit = draw_log_uniform(generator, 40, 160)
    start_s, step_s = generator.uniform(3, 9), generator.uniform(0.5, 1.5)
    fractions = [0.02, 0.07, 0.2, 0.5, 1.0][::1 if is_arriving else -1]
    end_s = start_s + len(fractions) * step_s
    return {
        "name": "wifi", "rate_mbit": peak_mbit,
        "rate_steps": [{"at_s": round(start_s + index * step_s, 3),
                        "rate_mbit": round(peak_mbit * fraction, 3)}
                       for index, fraction in enumerate(fractions)],
        "rtt_ms": draw_log_uniform(generator, 8, 30),
        "jitter_ms": draw_log_uniform(generator, 0.5, 4),
        "queue_ms": draw_log_uniform(generator, 3, 100),
        "outages": [{"at_s": 0, "for_s": round(start_s, 3)} if is_arriving
                    else {"at_s": round(end_s, 3), "for_s": None}],
        "middleboxes": [{"type": "nat"}],
    }


def integrate_bytes(path: Fields, duration_s: float) -> float:
    """Approximates the IP bytes that `path` can carry in the first `duration_s`."""
    byte_count = 0.0
    for time_s in (index / 10 for index in range(int(duration_s * 10))):
        if not any(outage["at_s"] <= time_s < outage["at_s"] + (outage["for_s"] or math.inf)
                   for outage in path["outages"]):
            rates = [step["rate_mbit"] for step in path["rate_steps"] if step["at_s"] <= time_s]
            byte_count += (rates[-1] if rates else path["rate_mbit"]) * 12_500
    return byte_count


def generate_workload(seed: int) -> Fields:
    generator = random.Random(seed)
    scenario = SCENARIOS[seed % len(SCENARIOS)]
    paths = [draw_modem(generator, name, scenario == "rural") for name in ("modem_a", "modem_b")]
    if scenario == "carrier_proxy":
        for path in generator.sample(paths, generator.choice([1, 2])):
            path["middleboxes"].append(generator.choice(CARRIER_MIDDLEBOXES))
    if scenario.startswith("depot"):
        paths.insert(generator.choice([0, 2]), draw_wifi(generator, scenario == "depot_arrival"))
    duration_s = generator.uniform(14, 28)
    upload_bytes = round(0.95 * sum(integrate_bytes(path, duration_s) for path in paths))
    return {"name": f"{scenario}_{seed}", "seed": seed, "upload_bytes": upload_bytes,
            "timeout_s": HORIZON_S, "paths": paths}


def vary_workload(workload: Fields, seed: int, trace_paths: list[str]) -> Fields:
    """Adds one further condition. Its draws leave those of generate_workload() unchanged."""
    generator = random.Random(f"variation {seed}")
    modems = [path for path in workload["paths"] if path["name"] != "wifi"]
    modem = generator.choice(modems)
    variation = generator.choice([*VARIATIONS, *(["trace"] if trace_paths else [])])
    if variation == "lossless_handovers":
        for path in modems:
            replace_outages_with_stalls(path)
    elif variation == "throttled_sim":
        modem["policer"] = {"rate_mbit": generator.choice([0.128, 0.6, 1.5]), "burst_bytes": 30_000}
    elif variation == "satellite":
        modem |= {"rtt_ms": generator.uniform(560, 700), "rate_steps": [], "outages": []}
    elif variation == "trace":
        modem |= {"trace": generator.choice(trace_paths), "rate_mbit": None, "rate_steps": None}
    else:
        queues = [{field: path.pop(field) for field in ("rate_mbit", "rate_steps", "queue_ms")}
                  for path in modems]
        for path in modems:
            path["bottleneck"] = "cell"
        workload |= {"bottlenecks": {"cell": queues[0]},
                     "upload_bytes": workload["upload_bytes"] // 3,
                     "competing_flows": [{"path": modem["name"]}] * generator.randint(0, 2)}
    return workload | {"name": f"{variation}_{workload['name']}", "timeout_s": 900}


def replace_outages_with_stalls(path: Fields) -> None:
    """The modem keeps its queue through a handover, and sends it afterwards."""
    for outage in path.pop("outages"):
        begin_s, end_s = outage["at_s"], round(outage["at_s"] + outage["for_s"], 4)
        steps = path["rate_steps"]
        rates = [path["rate_mbit"], *(step["rate_mbit"] for step in steps if step["at_s"] <= end_s)]
        path["rate_steps"] = [
            *(step for step in steps if step["at_s"] < begin_s),
            {"at_s": begin_s, "rate_mbit": 0}, {"at_s": end_s, "rate_mbit": rates[-1]},
            *(step for step in steps if step["at_s"] > end_s)]
