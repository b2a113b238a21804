#!/usr/bin/env python3
"""Print where the time of a run on several machines went, as Markdown tables.

It takes the result file of "cutwater bench", and the output of sample.py from each machine. A run of the scenario
"overload" gets one set of tables for each step. The clocks of the machines must agree within a sample interval.
"""

import argparse
import gzip
import json
import math
import statistics
import sys
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from time_breakdown import CPU_STATES, PHASES, Sample, get_growth

ROLES = ["store", "worker", "gateway", "coordinator"]
# The share of a load that the usage omits, while the queues fill.
WARMUP_FRACTION = 0.2


@dataclass
class Window:
    """The samples of one machine during one interval."""

    samples: list[Sample]

    def list_nodes(self, role: str) -> list[str]:
        return [name for name in self.samples[0].counters if name.startswith(role + "-") and all(name in s.counters for s in self.samples)]

    def get_rate(self, name: str, counter: str) -> float:
        first, last = self.samples[0], self.samples[-1]
        return get_growth(first, last, name, counter) / (last.time - first.time)

    def sum_rates(self, role: str, *counters: str) -> float:
        return sum(self.get_rate(name, counter) for name in self.list_nodes(role) for counter in counters)

    def get_busy_share(self) -> float:
        return 1 - (self.get_rate("machine", "idle") + self.get_rate("machine", "iowait")) / self.samples[0].counters["machine"]["cores"]


def cut_windows(machines: list[list[Sample]], start_time: float, end_time: float) -> list[Window]:
    windows = [Window([sample for sample in samples if start_time <= sample.time <= end_time]) for samples in machines]
    return [window for window in windows if len(window.samples) > 1]


def print_table(header: str, rows: Iterable[list[str]]) -> None:
    print(f"| {header} |\n" + "|---" * (header.count("|") + 1) + "|")
    print("".join(f"| {' | '.join(row)} |\n" for row in rows))


def describe_phase(windows: list[Window], start_time: float, counter: str, threshold: int) -> list[str]:
    """Return when half, 90% and all of the stores had ended the phase, and the work of the last and the busiest."""
    ends = []
    for window in windows:
        for name in window.list_nodes("store"):
            if active := [later for earlier, later in pairwise(window.samples) if get_growth(earlier, later, name, counter) > threshold]:
                ends.append((active[-1].time - start_time, get_growth(window.samples[0], active[-1], name, counter)))
    if not ends:
        return ["0", *[""] * 5]
    ends.sort()
    median_work = statistics.median(work for _, work in ends)
    times = [f"{ends[math.ceil(share * len(ends)) - 1][0]:.0f} s" for share in (0.5, 0.9, 1)]
    return [str(len(ends)), *times, f"{ends[-1][1] / median_work:.1f}", f"{max(work for _, work in ends) / median_work:.1f}"]


def describe_usage(windows: list[Window], role: str, change_rate: float) -> list[str]:
    """Return the use of the cores and the network of the machines that run role."""
    windows = [window for window in windows if window.list_nodes(role)]
    if not windows:
        return ["0", *[""] * 10]
    cores = sum(window.samples[0].counters["machine"]["cores"] for window in windows)
    totals = {key: sum(window.get_rate("machine", key) for window in windows) for key in [*CPU_STATES, "sent_bytes", "sent_packets"]}
    own_cores = sum(window.sum_rates(role, "user_s", "system_s") for window in windows)
    other_cores = cores - own_cores - totals["iowait"] - totals["steal"] - totals["idle"]
    busy_shares = sorted(window.get_busy_share() for window in windows)
    return [
        str(len(windows)),
        *(f"{value / cores:.0%}" for value in (own_cores, other_cores, totals["iowait"], totals["steal"], totals["idle"])),
        f"{busy_shares[0]:.0%}, {statistics.median(busy_shares):.0%}, {busy_shares[-1]:.0%}",
        *(f"{1e6 * value / change_rate:.0f}" for value in (own_cores, other_cores)),
        f"{totals['sent_bytes'] / change_rate / 1000:.1f}",
        f"{totals['sent_packets'] / change_rate:.2f}",
    ]


def print_load(machines: list[list[Sample]], start_time: float, load_seconds: float, elapsed_seconds: float) -> None:
    steady = cut_windows(machines, start_time + WARMUP_FRACTION * load_seconds, start_time + load_seconds)
    change_rate = max(sum(window.sum_rates("store", PHASES["index"][0].removeprefix("cutwater_")) for window in steady), 1)
    print(f"The stores indexed {change_rate:,.0f} changes a second after the warm-up.\n")
    print_table(
        "Role | Machines | The role | Other processes and the kernel | Disk wait | Other tenants | Idle | Busy: least, median, most"
        " | The role, µs a change | Others, µs | KB sent a change | Packets a change",
        ([role, *describe_usage(steady, role, change_rate)] for role in ROLES),
    )
    whole = cut_windows(machines, start_time, start_time + elapsed_seconds + 3)
    print_table(
        "Phase | Stores | Half had ended | 90% | Last | Work of the last, over the median | Of the busiest",
        ([name, *describe_phase(whole, start_time, counter.removeprefix("cutwater_"), limit)] for name, (counter, limit) in PHASES.items()),
    )


def read_samples(path: Path) -> list[Sample]:
    with gzip.open(path, "rt") as lines:
        return [Sample(**json.loads(line)) for line in lines]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("result", type=Path)
    parser.add_argument("samples", type=Path, nargs="+")
    options = parser.parse_args()
    result, machines = json.loads(options.result.read_text()), [read_samples(path) for path in options.samples]
    steps = result.get("steps") or [
        {"start_time": result["load_start_time"], "elapsed_s": result["metrics"]["elapsed_s"], "offered_per_s": result["options"]["rate"]}
    ]
    for step in steps:
        print(f"### {step['offered_per_s']:,} changes a second offered, {step['elapsed_s']:.0f} s with the drain\n")
        print_load(machines, datetime.fromisoformat(step["start_time"]).timestamp(), result["options"]["duration_ns"] / 1e9, step["elapsed_s"])


if __name__ == "__main__":
    main()
