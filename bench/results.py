#!/usr/bin/env python3
"""Stores result files of "cutwater bench" and peers/run.py, and prints their medians and ranges.

Files named NAME.REPEAT.json are repeats of the run NAME.
"""

import argparse
import json
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from statistics import median
from typing import Any

DEFAULT_METRICS = ["changes_per_s", "changes_per_cpu_s", "freshness_p99_ms"]
Metrics = dict[str, float]


def read_report(path: Path) -> dict[str, Any]:
    try:
        report = json.loads(path.read_text())
    except ValueError as error:
        raise ValueError(f"{path} is not JSON: {error}") from error
    if not isinstance(report, dict) or not ({"metrics", "results"} & report.keys()):
        raise ValueError(f'{path} has neither "metrics" nor "results"')
    return report


def store_reports(arguments: argparse.Namespace) -> None:
    """Writes no file unless all are valid, and never replaces a different result."""
    texts: dict[Path, str] = {}
    for path in arguments.paths:
        report = read_report(path)
        environment = report.setdefault("environment", {})
        environment.update(machine=arguments.machine, revision=arguments.commit or environment.get("revision"))
        if not environment["revision"]:
            raise ValueError(f"{path} names no commit: pass --commit")
        if not arguments.keep_timeline:
            report.pop("timeline", None)
        report.get("options", {}).pop("endpoint", None)
        output_path, text = arguments.output_dir / path.name, json.dumps(report, indent=1) + "\n"
        if texts.setdefault(output_path, output_path.read_text() if output_path.exists() else text) != text:
            raise ValueError(f"{path} would replace a different result in {output_path}")
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    for output_path, text in texts.items():
        output_path.write_text(text)


def list_runs(name: str, report: dict[str, Any]) -> Iterator[tuple[str, Metrics | None]]:
    """Yields the name and metrics of each run in report; None stands for a failed one."""
    if "metrics" in report:
        suffix = " (not verified)" if report["options"].get("skip_checks") else ""
        yield name + suffix, report["metrics"] if report["passed"] else None
    for result in report.get("results", []):
        metrics = {key.replace("_seconds", "_s").replace("_second", "_s"): value for key, value in (result["figures"] or {}).items()}
        yield f"{name}: {result['system']}", metrics or None


def format_number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def format_range(values: list[float]) -> str:
    if len(values) < 2:
        return "".join(map(format_number, values))
    return "{} ({} to {})".format(*map(format_number, (median(values), min(values), max(values))))


def format_table(paths: list[Path], metric_names: list[str]) -> str:
    """Returns Markdown with a row for each run, kind of machine and commit."""
    groups: dict[tuple[str, str, str], list[Metrics | None]] = defaultdict(list)
    for path in paths:
        report = read_report(path)
        environment = report.get("environment", {})
        commit, separator, suffix = environment.get("revision", "").partition("-")
        for name, metrics in list_runs(path.name.partition(".")[0], report):
            groups[name, environment.get("machine", ""), commit[:7] + separator + suffix].append(metrics)
    header = ["Run", "Machine", "Commit", "Passed", *(f"`{name}`" for name in metric_names)]
    rows = [header, ["---"] * len(header)]
    for key, runs in groups.items():
        passed = [run for run in runs if run is not None]
        cells = [format_range([run[name] for run in passed if name in run]) for name in metric_names]
        rows.append([*key, f"{len(passed)} of {len(runs)}", *cells])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    store = commands.add_parser("store", help="copy files without their timelines, and add the machine and commit")
    store.add_argument("--machine", required=True, help='the kind of machine, such as "32-core EPYC VM"')
    store.add_argument("--commit", help="the measured commit (default: the one in each file)")
    store.add_argument("--keep-timeline", action="store_true", help="for a file that a plot needs")
    store.add_argument("--output-dir", type=Path, default=Path(__file__).with_name("results"))
    table = commands.add_parser("table", help="print a Markdown table")
    table.add_argument("--metrics", default=",".join(DEFAULT_METRICS), help="comma-separated (default: %(default)s)")
    for command in (store, table):
        command.add_argument("paths", type=Path, nargs="+", metavar="JSON_FILE")
    arguments = parser.parse_args()
    try:
        if arguments.command == "store":
            store_reports(arguments)
        else:
            print(format_table(arguments.paths, arguments.metrics.split(",")))
    except (OSError, ValueError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
