#!/usr/bin/env python3
"""Runs Cutwater and its peers on one generated file, checks each result, and prints a table."""

import argparse
import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path

from harness import cpu
from harness.clickhouse import ClickHouse
from harness.cutwater import CUTWATER, Cutwater
from harness.java import JavaPeer
from harness.postgresql import PostgreSQL
from harness.system import BUILD_DIRECTORY, CORE_COUNT, ROOT_DIRECTORY, System

# The number of copies and the constructor of each system.
SYSTEMS: dict[str, tuple[int, Callable[..., System]]] = {
    "cutwater-3": (3, partial(Cutwater, replica_count=3)),
    "postgresql-in-place": (3, partial(PostgreSQL, use_deltas=False)),
    "postgresql-deltas": (3, partial(PostgreSQL, use_deltas=True)),
    "cutwater-1": (1, partial(Cutwater, replica_count=1)),
    "clickhouse-small": (1, partial(ClickHouse, layout="small-blocks")),
    "clickhouse-large": (1, partial(ClickHouse, layout="large-blocks")),
    "flink": (1, partial(JavaPeer, module="flink")),
    "fluo": (1, partial(JavaPeer, module="fluo")),
}


@dataclass
class Figures:
    load_seconds: float
    cpu_seconds: float
    # The part of cpu_seconds after the load.
    deferred_cpu_seconds: float
    changes_per_second: float
    changes_per_cpu_second: float
    # One copy, without its log.
    data_bytes: int | None


@dataclass
class Result:
    system: str
    copy_count: int
    change_count: int
    # None unless the check passed.
    figures: Figures | None = None
    error: str | None = None


def measure_system(system: System, input_path: Path, change_count: int) -> Figures:
    """Raises an exception if a step fails or the export differs from the reference."""
    export_directory = system.directory / "export"
    export_directory.mkdir()
    try:
        system.start_servers()
        cpu.wait_until_quiet()
        start_cpu, start_time = cpu.read_cpu_seconds(), time.monotonic()
        system.load_changes(input_path)
        load_seconds, loaded_cpu = time.monotonic() - start_time, cpu.read_cpu_seconds()
        system.wait_for_retention()
        idle_cpu_seconds = cpu.wait_until_quiet()
        system.flush_buffers()
        end_cpu = cpu.read_cpu_seconds() - idle_cpu_seconds
        data_bytes = system.measure_data_bytes()
        system.export_views(export_directory)
    finally:
        system.stop_processes()
    system.run_command(BUILD_DIRECTORY / "bin/check", input_path, export_directory, env={**os.environ, "GOGC": "200"})
    cpu_seconds = end_cpu - start_cpu
    rates = change_count / load_seconds, change_count / cpu_seconds
    return Figures(load_seconds, cpu_seconds, end_cpu - loaded_cpu, *rates, data_bytes)


def run_system(name: str, input_path: Path, change_count: int, log_path: Path, batch_sizes: dict[str, int]) -> Result:
    copy_count, create_system = SYSTEMS[name]
    if batch_size := batch_sizes.get(name.partition("-")[0]):
        create_system = partial(create_system, batch_size=batch_size)
    result = Result(name, copy_count, change_count)
    directory = input_path.parent / name
    directory.mkdir()
    log_path.write_text("")
    start_time = time.monotonic()
    try:
        result.figures = measure_system(create_system(directory, log_path), input_path, change_count)
    except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
        result.error = str(error)
        print(f"{name}: {error}\n{log_path.read_text(errors='replace')[-2000:]}", file=sys.stderr)
    shutil.rmtree(directory)
    print(f"{format_row(result, change_count)}  ({time.monotonic() - start_time:.0f} s in all)", file=sys.stderr)
    return result


def format_row(result: Result, file_change_count: int) -> str:
    row = f"{result.system:<20}{result.copy_count:>6}{result.change_count:>10,}"
    if not (figures := result.figures):
        return f"{row}  FAILED"
    note = ", prefix only" if result.change_count < file_change_count else ""
    size = f"{figures.data_bytes / 1e6:,.0f}" if figures.data_bytes else "-"
    return (
        f"{row}{figures.changes_per_second:>11,.0f}{figures.changes_per_cpu_second:>15,.0f}"
        f"{figures.cpu_seconds:>8.1f}{figures.deferred_cpu_seconds:>10.1f}{size:>9}  passed{note}"
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--changes", type=int, default=500_000, help="changes in the generated file")
    parser.add_argument("--seed", type=int, default=1, help="seed of the generated file")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS), help="in the order to run")
    parser.add_argument("--fluo-changes", type=int, default=50_000, help="length of the prefix that Fluo reads")
    parser.add_argument("--postgresql-batch-size", type=int, default=10_000, help="changes in a transaction")
    parser.add_argument("--clickhouse-batch-size", type=int, default=50_000, help="changes in an insert")
    parser.add_argument("--work-dir", type=Path, default=tempfile.gettempdir(), help="parent of the temporary data")
    parser.add_argument(
        "--output", type=Path, default=ROOT_DIRECTORY / "results/peers.json", help="JSON file; logs go beside it"
    )
    arguments = parser.parse_args()
    if min(arguments.changes, arguments.fluo_changes) < 1:
        parser.error("--changes and --fluo-changes must be positive")
    if not CUTWATER.exists():
        parser.error(f"{CUTWATER} does not exist: run setup.sh first")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    cpu.adopt_orphans()
    arguments.output.parent.mkdir(parents=True, exist_ok=True)
    batch_sizes = {"postgresql": arguments.postgresql_batch_size, "clickhouse": arguments.clickhouse_batch_size}
    results: list[Result] = []
    with tempfile.TemporaryDirectory(prefix="cutwater-peers-", dir=arguments.work_dir) as work_directory:
        os.chmod(work_directory, 0o755)  # PostgreSQL may run as another user.
        input_path = Path(work_directory, "changes.jsonl").resolve()
        with input_path.open("wb") as input_file:
            command = [str(CUTWATER), "generate", f"--seed={arguments.seed}", f"--changes={arguments.changes}"]
            subprocess.run(command, stdout=input_file, check=True)
            os.fsync(input_file)
        for name in arguments.systems:
            path, change_count = input_path, arguments.changes
            if name == "fluo" and arguments.fluo_changes < change_count:
                path, change_count = input_path.with_name("prefix.jsonl"), arguments.fluo_changes
                with input_path.open("rb") as input_file, path.open("wb") as prefix_file:
                    prefix_file.writelines(itertools.islice(input_file, change_count))
            log_path = arguments.output.with_suffix(f".{name}.log")
            results.append(run_system(name, path, change_count, log_path, batch_sizes))

    report = {"seed": arguments.seed, "change_count": arguments.changes, "core_count": CORE_COUNT}
    arguments.output.write_text(json.dumps({**report, "results": list(map(asdict, results))}, indent=2) + "\n")
    print(f"seed {arguments.seed}, {CORE_COUNT} cores")
    print("system              copies   changes  changes/s  changes/CPU-s   CPU-s  deferred  data MB  check")
    for result in results:
        print(format_row(result, arguments.changes))
    return 0 if all(result.figures for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
