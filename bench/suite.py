#!/usr/bin/env python3
"""Runs the single-machine scenarios of docs/performance.md, and prints each figure's median and range."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import TextIO

from results import format_range

CRAWL = "changes_per_s changes_per_cpu_s freshness_p99_ms"
LATENCY = f"{CRAWL} freshness_p50_ms freshness_p999_ms count_query_p99_ms count_query_p999_ms inlinks_query_p99_ms inlinks_query_p999_ms"
COST = (
    f"{LATENCY} link_changes_per_s cpu_store_us_per_change cpu_gateway_us_per_change cpu_worker_us_per_change"
    " cpu_coordinator_us_per_change disk_bytes_per_change network_bytes_per_change peak_memory_mib verify_s"
    " settled_data_bytes_per_page peak_data_bytes_per_page peak_older_data_bytes_per_page peak_log_mib peak_run_files disk_read_bytes_per_change"
)
PEAK = "changes_per_s acknowledged_per_s link_changes_per_s changes_per_cpu_s acknowledged_per_cpu_s indexed_percent"
KILL = "commit_resume_s freshness_recovery_s"
INLINKS = " ".join(
    f"{stage}_inlinks_query_{figure}_ms" for stage in ("before", "after", "settled") for figure in ("p99", "max")
)
LARGER_THAN_MEMORY = "--memory 512MiB --preload 780000 --rate 2000"
CAPPED_RUN = "memory-capped"
SHORT = "--duration 15s --preload 20000"
WORKLOADS = ["crawl", "first-crawl", "text-recrawl", "mass-deletion", "hot-pages", "giant-cluster", "viral-target", "hot-domain"]

# The arguments of "cutwater bench" and the metrics to print, by the name of the run.
RUNS: dict[str, tuple[str, str]] = {
    "crawl": ("--rate 10000", COST),
    "sustained": ("--sustained --rate 10000", COST),
    **{f"load-{rate}": (f"--rate {rate} {SHORT}", LATENCY) for rate in (1000, 3000, 10000, 20000, 30000, 40000)},
    **{f"peak-{name}": (f"--workload {name} --saturate {SHORT}", PEAK) for name in WORKLOADS},
    **{f"large-{name}": (f"--workload {name} --saturate --duration 15s --preload 200000", PEAK) for name in WORKLOADS},
    # Under saturation a small base is deleted and crawled again within the backlog, so the two cancel.
    **{
        f"cycle-{page_count}": (f"--workload mass-deletion --rate 10000 --duration 40s --preload {page_count}", PEAK)
        for page_count in (20000, 200000)
    },
    "memory-uncapped": (LARGER_THAN_MEMORY, CRAWL),
    CAPPED_RUN: (LARGER_THAN_MEMORY, CRAWL),
    "peak-large-pages": ("--workload large-pages --saturate --duration 15s --preload 500", PEAK),
    "large-large-pages": ("--workload large-pages --saturate --duration 15s --preload 5000", PEAK),
    "peak-watch": (f"watch --saturate {SHORT}", PEAK),
    "burst": (f"burst --rate 60000 {SHORT}", "changes_per_s burst_drain_s"),
    **{f"hot-{name}": (f"hot-{name} --rate 10000 {SHORT}", f"{CRAWL} count_query_p99_ms hot_read_p99_ms") for name in ("url", "domain", "cluster")},
    **{f"kill-{name}": (f"kill-{name} --rate 20000 --duration 24s --preload 20000", KILL) for name in ("store", "oracle")},
    "hot-counter": ("hot-counter --duration 8s", ""),
    "contended-cell": ("contended-cell --duration 16s", ""),
    "small-transactions": ("small-transactions --duration 8s", ""),
    "oracle": ("oracle --duration 9s", ""),
    "queries": ("queries --preload 30000 --duration 10s", ""),
    "export": ("export", ""),
    "many-inlinks": ("many-inlinks --inlinks 10000000 --duration 48s --gc-retention 1m", INLINKS),
}


def summarize_run(name: str, output_directory: Path) -> str:
    """Without a list of metrics, it gives the headline of each repeat."""
    reports = [json.loads(path.read_text()) for path in sorted(output_directory.glob(f"{name}.*.json"))]
    passed = [report for report in reports if report["passed"]]
    lines = [f"{name}: {len(passed)} of {len(reports)} passed"]
    for metric in RUNS[name][1].split():
        if values := [report["metrics"][metric] for report in passed if metric in report["metrics"]]:
            lines.append(f"  {metric} {format_range(values)}")
    if not RUNS[name][1]:
        lines += [f"  {report['headline']}" for report in passed]
    return "\n".join(lines)


def run_in_cgroup(command: list[str], log: TextIO, cgroup: Path) -> int:
    """Runs command, moves its stores into cgroup once they serve, and returns its exit code."""
    with tempfile.TemporaryDirectory() as data_directory:
        cluster_path = Path(data_directory, "cluster.json")
        with subprocess.Popen([*command, f"--data-dir={data_directory}"], stdout=log, stderr=log) as process:
            while process.poll() is None and not cluster_path.exists():
                time.sleep(0.05)
            try:
                for node in json.loads(cluster_path.read_text())["processes"]:
                    if node["role"] == "store":
                        with (cgroup / "cgroup.procs").open("a") as members:
                            print(node["pid"], file=members)
            except OSError as error:
                process.terminate()
                print(f"cannot move the stores into {cgroup}: {error}", file=log)
                return 1
            return process.wait()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Runs: {' '.join(RUNS)}")
    parser.add_argument("prefixes", nargs="+", metavar="PREFIX", help="selects the runs whose names start with it")
    parser.add_argument("--binary", default="bin/cutwater")
    parser.add_argument("--output-dir", type=Path, required=True, help="the summary covers all JSON files there")
    parser.add_argument("--seed", type=int, default=1, help="seed of the first repeat")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cgroup", type=Path, help=f"directory of the memory cgroup for the stores of {CAPPED_RUN}")
    arguments = parser.parse_args()
    names = [name for name in RUNS if name.startswith(tuple(arguments.prefixes))]
    if not names:
        parser.error(f"no run starts with any of {arguments.prefixes}")
    if CAPPED_RUN in names and not arguments.cgroup:
        parser.error(f"{CAPPED_RUN} needs --cgroup")
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    failure_count = 0
    for seed in range(arguments.seed, arguments.seed + arguments.repeats):
        for name in names:
            output_path = arguments.output_dir / f"{name}.{seed}.json"
            command = [arguments.binary, "bench", *RUNS[name][0].split(), f"--seed={seed}", f"--output={output_path}"]
            with output_path.with_suffix(".log").open("w") as log:
                if name == CAPPED_RUN:
                    exit_code = run_in_cgroup(command, log, arguments.cgroup)
                else:
                    exit_code = subprocess.run(command, stdout=log, stderr=log, check=False).returncode
                if exit_code != 0:
                    failure_count += 1
                    print(f"{name} failed with seed {seed}: see {log.name}", file=sys.stderr)
    print("\n".join(summarize_run(name, arguments.output_dir) for name in names))
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
