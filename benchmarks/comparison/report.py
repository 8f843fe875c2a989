"""The table and the plot of a comparison."""

import collections
import math
import statistics
from collections.abc import Callable, Sequence
from pathlib import Path

from comparison.measurement import Measurement

Cell = list[Measurement]


class Report:
    def __init__(self, measurements: Sequence[Measurement], contenders: Sequence[str]) -> None:
        self.contenders = contenders
        self.ideal_seconds = {item.workload: item.ideal_seconds
                              for item in sorted(measurements, key=lambda item: item.workload)}
        self.cells: dict[tuple[str, str], Cell] = collections.defaultdict(list)
        for item in measurements:
            self.cells[item.workload, item.contender].append(item)

    def format_tables(self) -> str:
        return "\n".join([
            self.format_table("Seconds to the client's exit, or the agent's last saved file",
                              format_time),
            self.format_table("Median RTT of other traffic on the worst path, seconds", format_rtt),
            self.format_table("Longest delivery gap, seconds, worst run", format_gap),
            self.format_table("Upload rate over one competing flow's rate", format_share),
            self.format_table("Uplink IP bytes per file byte, median", format_uplink_ratio),
            self.format_ratios()])

    def format_ratios(self) -> str:
        """Over the workloads' medians. A run that did not complete takes infinitely long."""
        lines = ["Time over the ideal, median and range of the workloads:\n\n"]
        for contender in self.contenders:
            ratios = [statistics.median(item.seconds if item.outcome == "complete" else math.inf
                                        for item in cell) / ideal_seconds
                      for workload, ideal_seconds in self.ideal_seconds.items()
                      if ideal_seconds and (cell := self.cells[workload, contender])]
            lines.append(f"- {contender}: {format_distribution(ratios, 3)}\n")
        return "".join(lines)

    def format_table(self, title: str, format_cell: Callable[[Cell], str]) -> str:
        rows = [["Workload", "Ideal", *self.contenders]]
        for workload, ideal_seconds in self.ideal_seconds.items():
            cells = [format_cell(self.cells[workload, name]) for name in self.contenders]
            if any(cells):
                rows.append([workload, f"{ideal_seconds:.2f}" if ideal_seconds else "", *cells])
        if len(rows) == 1:
            return ""
        widths = [max(map(len, column)) for column in zip(*rows)]
        rows.insert(1, ["-" * width for width in widths])
        lines = ["| " + " | ".join(map(str.ljust, row, widths)) + " |\n" for row in rows]
        return f"{title}:\n\n" + "".join(lines)

    def write_plot(self, path: Path) -> None:
        """Plots efficiency, the ideal time over the measured time; a failed run has 0."""
        from matplotlib.figure import Figure

        ideals = {name: seconds for name, seconds in self.ideal_seconds.items() if seconds}
        bar_count = len(ideals) * (len(self.contenders) + 1)
        figure = Figure(figsize=(10, 1.5 + 0.13 * bar_count), layout="constrained")
        axes = figure.subplots()
        height = 1 / (len(self.contenders) + 1)
        for index, contender in enumerate(self.contenders):
            rows = [[ideal_seconds / item.seconds if item.outcome == "complete" else 0
                     for item in self.cells[workload, contender]] or [0]
                    for workload, ideal_seconds in ideals.items()]
            medians = [statistics.median(row) for row in rows]
            errors = [[median - min(row) for median, row in zip(medians, rows)],
                      [max(row) - median for median, row in zip(medians, rows)]]
            axes.barh([row_index + (index + 1) * height - 0.5 for row_index in range(len(rows))],
                      medians, height, xerr=errors, label=contender, error_kw={"linewidth": 0.6})
        axes.set_yticks(range(len(ideals)), list(ideals), parse_math=False)
        axes.set_ylim(len(ideals) - 0.5, -0.5)
        axes.axvline(1, color="black", linewidth=0.6)
        axes.set_xlabel("ideal time / measured time (median and range; 0 is a failed upload)")
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1))
        figure.savefig(path, dpi=100)


def format_distribution(values: Sequence[float], digit_count: int = 2) -> str:
    """The median, and the range if there are several values."""
    if not values:
        return ""
    median, minimum, maximum = (f"{value:.{digit_count}f}"
                                for value in (statistics.median(values), min(values), max(values)))
    return f"{median} ({minimum}-{maximum})" if len(values) > 1 else median


def format_rtt(cell: Cell) -> str:
    return format_distribution([item.median_rtt_s for item in cell if item.median_rtt_s])


def format_time(cell: Cell) -> str:
    times = format_distribution([item.seconds for item in cell if item.is_expected])
    outcomes = collections.Counter(item.outcome for item in cell if item.outcome != "complete")
    notes = [f"{outcome} in {count} of {len(cell)}" for outcome, count in outcomes.items()]
    return ", ".join(filter(None, [times, *notes]))


def format_gap(cell: Cell) -> str:
    gaps = [item.longest_gap_s for item in cell
            if item.longest_gap_s is not None and item.outcome == "complete"]
    return f"{max(gaps):.2f}" if gaps else ""


def format_uplink_ratio(cell: Cell) -> str:
    ratios = [item.uplink_ratio for item in cell
              if item.uplink_ratio and item.outcome == "complete"]
    return f"{statistics.median(ratios):.3f}" if ratios else ""


def format_share(cell: Cell) -> str:
    return format_distribution([item.share for item in cell if item.share is not None])
