"""Workloads at a depot, where most bytes leave. The truck has each queue to itself.

The distributions are assumptions. The same seed always gives the same file.
"""
import random
from collections.abc import Callable

from road_workloads import HORIZON_S, Fields, draw_log_uniform, integrate_bytes

MAX_DOCK_BYTES = 400_000_000  # The simulation holds them in memory.


def draw_modems(generator: random.Random) -> list[Fields]:
    return [{"name": name, "rate_mbit": draw_log_uniform(generator, 3, 15), "rate_steps": [],
             "rtt_ms": draw_log_uniform(generator, 40, 110), "outages": [],
             "jitter_ms": draw_log_uniform(generator, 2, 10),
             "queue_ms": draw_log_uniform(generator, 200, 1500)} for name in ("modem_a", "modem_b")]


def draw_wifi(generator: random.Random, rate_mbit: float, min_queue_bytes: int) -> Fields:
    """The queue's size in bytes does not depend on the rate."""
    queue_bytes = draw_log_uniform(generator, min_queue_bytes, 1_000_000)
    return {"name": "wifi", "rate_mbit": rate_mbit, "rate_steps": [], "outages": [],
            "rtt_ms": draw_log_uniform(generator, 5, 30),
            "jitter_ms": draw_log_uniform(generator, 0.3, 3),
            "queue_ms": round(queue_bytes / (125 * rate_mbit), 3)}


def add_rate_step(path: Fields, time_s: float, rate_mbit: float) -> None:
    path["rate_steps"].append({"at_s": round(time_s, 3), "rate_mbit": round(rate_mbit, 3)})


def complete_workload(generator: random.Random, wifi: Fields, duration_s: float) -> Fields:
    paths = draw_modems(generator)
    paths.insert(generator.choice([0, 2]), wifi)
    return {"paths": paths,
            "upload_bytes": round(0.95 * sum(integrate_bytes(path, duration_s) for path in paths))}


def draw_arrival(generator: random.Random) -> Fields:
    """Wi-Fi appears, its rate rises a hundredfold, and then varies; it may fall as far again."""
    peak_mbit = draw_log_uniform(generator, 80, 300)
    wifi = draw_wifi(generator, round(peak_mbit / 100, 3), 16_000)
    time_s = generator.uniform(1, 5)
    wifi["outages"].append({"at_s": 0, "for_s": round(time_s, 3)})
    step_count = generator.randint(2, 5)
    for index in range(1, step_count + 1):
        time_s += generator.uniform(0.4, 1.6)
        add_rate_step(wifi, time_s, peak_mbit * 100 ** (index / step_count - 1))
    duration_s = time_s + generator.uniform(6, 10)
    if generator.random() < 0.5:
        wifi["outages"].append({"at_s": round(time_s + generator.uniform(0.5, 4), 3),
                                "for_s": draw_log_uniform(generator, 0.05, 0.5)})
    fraction = 1.0
    while (time_s := time_s + generator.uniform(0.8, 2.5)) < duration_s - 2:
        is_fading = fraction > 0.01 and generator.random() < 0.2
        fraction = 0.01 if is_fading else generator.uniform(0.4, 1)
        add_rate_step(wifi, time_s, peak_mbit * fraction)
    add_rate_step(wifi, time_s, peak_mbit * generator.uniform(0.6, 1))
    return complete_workload(generator, wifi, duration_s)


def draw_crowded_wifi(generator: random.Random) -> Fields:
    """Frames are aggregated. Trucks come and go, and each has an equal part of the airtime."""
    peak_mbit = draw_log_uniform(generator, 100, 400)
    truck_count = generator.randint(1, 6)
    wifi = draw_wifi(generator, round(peak_mbit / truck_count, 3), 100_000)
    wifi["aggregation_ms"] = draw_log_uniform(generator, 1, 8)
    time_s = 0.0
    while (time_s := time_s + generator.uniform(0.3, 3)) < 60:
        truck_count = min(max(truck_count + generator.choice([-2, -1, 1, 2]), 1), 8)
        add_rate_step(wifi, time_s, peak_mbit / truck_count)
    return complete_workload(generator, wifi, generator.uniform(8, 14))


def draw_dock(generator: random.Random) -> Fields:
    """A cable of 0.5 to 10 Gbit/s beside the modems."""
    rate_mbit = draw_log_uniform(generator, 500, 10_000)
    dock = {"name": "dock", "rate_mbit": rate_mbit, "down_rate_mbit": rate_mbit,
            "rtt_ms": draw_log_uniform(generator, 0.3, 10),
            "queue_ms": draw_log_uniform(generator, 0.5, 20)}
    return {"paths": [dock, *draw_modems(generator)],
            "upload_bytes": min(round(rate_mbit * 125_000 * 4), MAX_DOCK_BYTES)}


def draw_paused_hosts(generator: random.Random) -> Fields:
    """The truck's and the server's process pause for milliseconds, as on oversubscribed hosts."""
    wifi = draw_wifi(generator, draw_log_uniform(generator, 20, 150), 30_000)
    return complete_workload(generator, wifi, generator.uniform(8, 14)) | {
        "host_pauses": {"mean_interval_ms": draw_log_uniform(generator, 30, 500),
                        "max_duration_ms": draw_log_uniform(generator, 2, 20)}}


FAMILIES: dict[str, Callable[[random.Random], Fields]] = {
    "arrival": draw_arrival,
    "crowded_wifi": draw_crowded_wifi,
    "dock": draw_dock,
    "paused_hosts": draw_paused_hosts,
}


def generate_workload(seed: int, family: str | None = None) -> Fields:
    """Without `family`, consecutive seeds take the families in turn."""
    family = family or list(FAMILIES)[seed % len(FAMILIES)]
    return {"name": f"{family}_{seed}", "description": FAMILIES[family].__doc__, "seed": seed,
            "timeout_s": HORIZON_S, **FAMILIES[family](random.Random(f"{family} {seed}"))}
