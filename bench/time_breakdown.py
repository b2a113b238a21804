#!/usr/bin/env python3
"""Run "bench burst" on a new local cluster, on Linux, and report when each store ends each phase and how the time was used.

CPU and goroutine profiles of every node go to --data-dir, as NODE.KIND.START_TIME.pprof. The result file suits results.py.
"""

import argparse
import json
import math
import os
import shlex
import subprocess
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

from whole_index import Benchmark

SAMPLE_SECONDS = 0.5
PROFILE_SECONDS = 5
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
# A store ends a phase at the last sample in which this counter grew by more than the threshold.
PHASES = {
    "commit": ('cutwater_observer_notified_changes_total{observer="links"}', 0),
    "index": ('cutwater_observer_processed_changes_total{observer="links"}', 0),
    "rank": ('cutwater_observer_processed_changes_total{observer="ranking"}', 0),
    "compact": ("cutwater_disk_written_bytes_total", 1 << 20),
}
REPORTED_COUNTERS = ["cutwater_log_fsync_duration_seconds_sum", "cutwater_sent_bytes_total", "cutwater_store_overload_refusals_total"]


@dataclass
class Sample:
    time: float
    # The counters of each process by its name, and the CPU states of the machine under "machine".
    counters: dict[str, dict[str, float]]


def read_monitor(process: dict[str, Any], path: str) -> bytes:
    with urllib.request.urlopen(f"http://{process['monitor_address']}{path}") as response:
        body: bytes = response.read()
    return body


def read_process_counters(process: dict[str, Any]) -> dict[str, float]:
    directory = Path(f"/proc/{process['pid']}")
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    counters = {"user_s": int(fields[11]) / TICKS_PER_SECOND, "system_s": int(fields[12]) / TICKS_PER_SECOND}
    counters["run_queue_s"] = sum(int(path.read_text().split()[1]) for path in directory.glob("task/*/schedstat")) / 1e9
    lines = read_monitor(process, "/metrics").decode().splitlines()
    return counters | {name: float(value) for name, _, value in (line.rpartition(" ") for line in lines if line.startswith("cutwater_"))}


def read_cpu_states() -> dict[str, float]:
    """Return the seconds that all cores of this machine have spent in each state."""
    ticks = Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_STATES)]
    return {state: int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks, strict=True)}


def collect_samples(processes: list[dict[str, Any]], stop_event: threading.Event) -> list[Sample]:
    samples = []
    with ThreadPoolExecutor(len(processes)) as executor:
        while not stop_event.wait(SAMPLE_SECONDS):
            sample = Sample(time.time(), {"machine": read_cpu_states()})
            sample.counters.update(zip((process["name"] for process in processes), executor.map(read_process_counters, processes), strict=True))
            samples.append(sample)
    return samples


def save_profiles(process: dict[str, Any], output_directory: Path, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        start_time = int(time.time())
        for kind, path in {"goroutine": "goroutine", "cpu": f"profile?seconds={PROFILE_SECONDS}"}.items():
            (output_directory / f"{process['name']}.{kind}.{start_time}.pprof").write_bytes(read_monitor(process, f"/debug/pprof/{path}"))


def get_growth(first: Sample, last: Sample, name: str, counter: str) -> float:
    return last.counters[name].get(counter, 0) - first.counters[name].get(counter, 0)


def summarize_phase(samples: list[Sample], processes: list[dict[str, Any]], counter: str, threshold: int) -> dict[str, Any]:
    """Return each store's end and work, and the resource usage until 90% of the stores with work have ended."""
    first = samples[0]
    ends = {}
    for name in (process["name"] for process in processes if process["role"] == "store"):
        if active := [later for earlier, later in pairwise(samples) if get_growth(earlier, later, name, counter) > threshold]:
            ends[name] = active[-1]
    ordered = sorted(ends.values(), key=lambda sample: sample.time)
    quantiles = {label: ordered[math.ceil(share * len(ordered)) - 1] for label, share in {"p50": 0.5, "p90": 0.9, "last": 1}.items()}
    usage: Counter[str] = Counter()
    for process in processes:
        for key in ["user_s", "system_s", "run_queue_s", *REPORTED_COUNTERS]:
            usage[f"{process['role']}_{key.removeprefix('cutwater_')}"] += round(get_growth(first, quantiles["p90"], process["name"], key))
    return {
        "end_s": {label: round(sample.time - first.time, 1) for label, sample in quantiles.items()},
        "machine_core_s": {state: round(get_growth(first, quantiles["p90"], "machine", state)) for state in CPU_STATES},
        "usage": +usage,
        "stores": {name: {"end_s": round(end.time - first.time, 1), "work": get_growth(first, end, name, counter)} for name, end in ends.items()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default=str(Path(__file__).resolve().parents[1] / "bin" / "cutwater"))
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True, help="result file")
    parser.add_argument("--cluster-flags", default="", help='further flags of "cutwater up"')
    parser.add_argument("--bench-flags", default="", help='further flags of "cutwater bench burst"')
    options = parser.parse_args()
    stop_event = threading.Event()
    with Benchmark(options, {}).start_cluster("cluster") as cluster, ThreadPoolExecutor(1 + len(cluster.processes)) as executor:
        sampler = executor.submit(collect_samples, cluster.processes, stop_event)
        profilers = [executor.submit(save_profiles, process, options.data_dir, stop_event) for process in cluster.processes]
        try:
            result = cluster.run_command("bench", "burst", "--output=", *shlex.split(options.bench_flags))
        except subprocess.CalledProcessError as error:
            options.output.write_bytes(error.stdout)
            raise
        finally:
            stop_event.set()
        for profiler in profilers:
            profiler.result()
    start_time = datetime.fromisoformat(result["load_start_time"]).timestamp()
    samples = [sample for sample in sampler.result() if sample.time > start_time - SAMPLE_SECONDS]
    result["cluster_flags"] = options.cluster_flags
    result["phases"] = {name: summarize_phase(samples, cluster.processes, *definition) for name, definition in PHASES.items()}
    options.output.write_text(json.dumps(result, indent=1) + "\n")


if __name__ == "__main__":
    main()
