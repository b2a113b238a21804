#!/usr/bin/env python3
"""Time the initial load, verify, export, backup and restore on a local cluster, on Linux.

A step's CPU time includes the compactions that it causes. A later run with the same --data-dir
continues on that index, so the steps can be run apart. The result file suits results.py.
"""

import argparse
import contextlib
import json
import os
import shlex
import shutil
import subprocess
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

STEP_NAMES = ["load", "verify", "export-jsonl", "export-parquet", "backup", "increment", "restore"]
MAX_IDLE_CORES = 0.5
WARM_UP_SECONDS = 3
# An increment follows changes to this share of the pages.
INCREMENT_SHARE = 0.05


@dataclass
class Cluster:
    binary: str
    endpoint: str
    processes: list[dict[str, Any]]

    def run_command(self, *arguments: object) -> dict[str, Any]:
        command = [self.binary, *map(str, arguments), "--endpoint", self.endpoint, "--json"]
        result: dict[str, Any] = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
        return result

    def count_committed_changes(self) -> int:
        return int(self.run_command("status")["ingest"]["committed"])

    def read_cpu_seconds(self) -> dict[str, float]:
        """Return the totals by role. "command" has the child processes that have ended."""
        times = os.times()
        totals = defaultdict(float, command=times.children_user + times.children_system)
        for process in self.processes:
            fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
            totals[process["role"]] += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        return totals

    def wait_until_idle(self) -> None:
        previous_seconds = -1.0
        while (seconds := sum(self.read_cpu_seconds().values())) - previous_seconds > MAX_IDLE_CORES:
            previous_seconds = seconds
            time.sleep(1)


@dataclass
class Benchmark:
    options: argparse.Namespace
    metrics: dict[str, float]

    @contextlib.contextmanager
    def start_cluster(self, name: str) -> Iterator[Cluster]:
        flags = ["--data-dir", str(self.options.data_dir / name), "--debug", "--json", *shlex.split(self.options.cluster_flags)]
        with subprocess.Popen([self.options.binary, "up", *flags], stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout is not None
                description = json.loads(process.stdout.readline())
                yield Cluster(self.options.binary, description["endpoint"], description["processes"])
            finally:
                process.terminate()

    def save_profile(self, step_name: str, process: dict[str, Any]) -> None:
        url = f"http://{process['monitor_address']}/debug/pprof/profile?seconds={self.options.profile_seconds}"
        with urllib.request.urlopen(url) as response:
            (self.options.data_dir / f"{step_name}.{process['name']}.pprof").write_bytes(response.read())

    @contextlib.contextmanager
    def measure_freshness(self, name: str, cluster: Cluster) -> Iterator[None]:
        """Send --live-rate changes per second from before the block, and record the worst second within it."""
        first_count = cluster.count_committed_changes()
        with ThreadPoolExecutor(1) as executor:
            load = executor.submit(self.send_changes, cluster, self.options.live_rate, self.options.live_seconds)
            while cluster.count_committed_changes() < first_count + WARM_UP_SECONDS * self.options.live_rate and not load.done():
                time.sleep(0.2)
            start_time = time.monotonic()
            yield
            end_seconds = WARM_UP_SECONDS + time.monotonic() - start_time
        if end_seconds > self.options.live_seconds:
            raise RuntimeError(f"step {name} needs --live-seconds of at least {end_seconds:.0f}")
        samples = [entry["freshness_p99_ms"] for entry in load.result()["timeline"] if WARM_UP_SECONDS < entry["elapsed_s"] <= end_seconds + 1]
        self.metrics[f"{name}_peak_p99_ms"] = round(max(samples))

    def measure_step(self, name: str, cluster: Cluster, run_step: Callable[[], dict[str, Any]]) -> dict[str, Any]:
        cluster.wait_until_idle()
        if self.options.live_rate:
            with self.measure_freshness(name, cluster):
                start_time = time.monotonic()
                result = run_step()
                self.metrics[f"{name}_s"] = round(time.monotonic() - start_time, 2)
            return result
        with ThreadPoolExecutor(len(cluster.processes)) as executor:
            profiles = [executor.submit(self.save_profile, name, process) for process in cluster.processes if self.options.profile_seconds]
            before, start_time = cluster.read_cpu_seconds(), time.monotonic()
            result = run_step()
            figures = {"s": time.monotonic() - start_time}
            cluster.wait_until_idle()
            figures |= {f"{role}_cpu_s": seconds - before[role] for role, seconds in cluster.read_cpu_seconds().items()}
            for profile in profiles:
                profile.result()
        print(name, *(f"{key}={value:.1f}" for key, value in figures.items()), flush=True)
        self.metrics |= {f"{name}_{key}": round(value, 2) for key, value in figures.items()}
        return result

    def send_changes(self, cluster: Cluster, rate: int, duration_seconds: int) -> dict[str, Any]:
        """Continue the stream of --workload, after its initial load if there was none, and return the report."""
        index_path = self.options.data_dir / "end_index"
        start = f"--start={index_path.read_text()}" if index_path.exists() else "--preload-method=initial-load"
        stream = f"--workload {self.options.workload} --preload {self.options.pages} --seed {self.options.seed} --rate {rate} --duration {duration_seconds}s"
        report = cluster.run_command("bench", "burst", *stream.split(), start, "--query-rate=0", "--gc-retention=1s", "--skip-checks", "--output=")
        index_path.write_text(str(int(report["metrics"]["end_index"])))
        return report

    def verify_index(self, name: str, cluster: Cluster) -> None:
        counts = self.measure_step(name, cluster, lambda: cluster.run_command("verify"))["row_counts"]
        self.metrics["links"] = counts["inlinks"]

    def run_step(self, name: str, cluster: Cluster) -> None:
        output = self.options.data_dir / name
        shutil.rmtree(output, ignore_errors=True)
        if name == "load":
            metrics = self.measure_step(name, cluster, lambda: self.send_changes(cluster, 1, 1))["metrics"]
            self.metrics |= {key: value for key, value in metrics.items() if key.startswith("preload")}
        elif name == "verify":
            self.verify_index(name, cluster)
        elif name.startswith("export-"):
            flags = ["--format", name.removeprefix("export-"), "--snapshot", cluster.run_command("wait")["snapshot"]]
            flags += ["--partition", f"1/{self.options.export_partitions}", "--output-dir", str(output)]
            self.measure_step(name, cluster, lambda: cluster.run_command("export", *flags))
            self.metrics[f"{name}_bytes"] = sum(path.stat().st_size for path in output.iterdir())
            shutil.rmtree(output)
        else:
            flags = ["--retain-changes", "1h", "--output-dir", str(output)]
            if name == "increment":
                self.send_changes(cluster, int(self.options.pages * INCREMENT_SHARE), 1)
                flags += ["--base", str(self.options.data_dir / "backup")]
            self.metrics[f"{name}_bytes"] = self.measure_step(name, cluster, lambda: cluster.run_command("backup", *flags))["bytes"]

    def restore_backup(self) -> None:
        """Restore the full backup into a second cluster, and remove that."""
        with self.start_cluster("restored") as cluster:
            self.measure_step("restore", cluster, lambda: cluster.run_command("restore", "--input-dir", self.options.data_dir / "backup"))
            self.verify_index("verify-restored", cluster)
        shutil.rmtree(self.options.data_dir / "restored")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("steps", nargs="+", choices=STEP_NAMES)
    parser.add_argument("--binary", default=str(Path(__file__).resolve().parents[1] / "bin" / "cutwater"))
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True, help="result file; its metrics of other steps are kept")
    parser.add_argument("--pages", type=int, default=2_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workload", default="crawl")
    parser.add_argument("--live-rate", type=int, default=0, help="changes per second beside each step, whose CPU time is then not measured")
    parser.add_argument("--live-seconds", type=int, default=60, help="duration of those changes, which must outlast the step")
    parser.add_argument("--cluster-flags", default="", help='further flags of "cutwater up"')
    parser.add_argument("--export-partitions", type=int, default=1, help="export only the first of this many partitions")
    parser.add_argument("--profile-seconds", type=int, default=0, help="write a CPU profile of each node to --data-dir, from the start of each step")
    options = parser.parse_args()
    if options.live_rate and {"load", "restore"} & set(options.steps):
        parser.error("--live-rate excludes the steps load and restore, during which the cluster accepts no write")
    benchmark = Benchmark(options, json.loads(options.output.read_text())["metrics"] if options.output.exists() else {})
    if source_steps := [name for name in options.steps if name != "restore"]:
        with benchmark.start_cluster("source") as cluster:
            for name in source_steps:
                benchmark.run_step(name, cluster)
    if "restore" in options.steps:
        benchmark.restore_backup()
    settings = {name: getattr(options, name) for name in ("pages", "seed", "workload", "live_rate", "cluster_flags", "export_partitions")}
    options.output.write_text(json.dumps({"options": settings, "passed": True, "metrics": benchmark.metrics}, indent=1) + "\n")


if __name__ == "__main__":
    main()
