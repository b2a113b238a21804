#!/usr/bin/env python3
"""Plots the JSON files of run.py as an SVG bar chart: the median of the files, and their range."""

import argparse
import json
from pathlib import Path
from statistics import median
from typing import Any

METRICS = {"changes_per_cpu_second": "Changes per CPU-second", "changes_per_second": "Changes per second"}
LABEL_WIDTH, PANEL_WIDTH, BAR_WIDTH, ROW_HEIGHT, HEADER_HEIGHT = 290, 320, 250, 30, 64


def format_text(x: float, y: float, text: str, attributes: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" {attributes}>{text}</text>'


def draw_panel(left: int, metric: str, runs_by_system: dict[str, list[dict[str, Any]]]) -> list[str]:
    samples = {
        name: [run["figures"][metric] for run in runs if run["figures"]] for name, runs in runs_by_system.items()
    }
    scale = BAR_WIDTH / max((value for values in samples.values() for value in values), default=1)
    elements = [format_text(left, HEADER_HEIGHT - 10, METRICS[metric], 'font-weight="bold"')]
    for index, (name, values) in enumerate(samples.items()):
        top = HEADER_HEIGHT + index * ROW_HEIGHT
        if len(values) < len(runs_by_system[name]):
            elements.append(format_text(left, top + 16, "failed"))
            continue
        color = "#1f6feb" if name.startswith("cutwater") else "#9aa4af"
        low, high = left + min(values) * scale, left + max(values) * scale
        elements += [
            f'<rect x="{left}" y="{top}" width="{median(values) * scale:.1f}" height="22" fill="{color}"/>',
            f'<path d="M{low:.1f} {top + 11}H{high:.1f}" stroke="black" stroke-width="2"/>',
            format_text(high + 6, top + 16, f"{median(values):,.0f}"),
        ]
    return elements


def draw_chart(reports: list[dict[str, Any]]) -> str:
    runs_by_system: dict[str, list[dict[str, Any]]] = {}
    for report in reports:
        for result in report["results"]:
            runs_by_system.setdefault(result["system"], []).append(result)
    change_count, core_count = reports[0]["change_count"], reports[0]["core_count"]
    elements = [format_text(12, 24, f"{change_count:,} page changes on {core_count} cores", 'font-size="16"')]
    for index, (name, (run, *_)) in enumerate(runs_by_system.items()):
        label = f"{name}, {run['copy_count']} {'copy' if run['copy_count'] == 1 else 'copies'}"
        if run["change_count"] < change_count:
            label += f", first {run['change_count']:,}"
        elements.append(
            format_text(LABEL_WIDTH - 10, HEADER_HEIGHT + index * ROW_HEIGHT + 16, label, 'text-anchor="end"')
        )
    for index, metric in enumerate(METRICS):
        elements += draw_panel(LABEL_WIDTH + index * PANEL_WIDTH, metric, runs_by_system)
    width, height = LABEL_WIDTH + len(METRICS) * PANEL_WIDTH, HEADER_HEIGHT + len(runs_by_system) * ROW_HEIGHT + 8
    header = f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" font-family="sans-serif" font-size="13">'
    return "\n".join([header, '<rect width="100%" height="100%" fill="white"/>', *elements, "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_paths", type=Path, nargs="+", metavar="JSON_FILE")
    parser.add_argument("--output", type=Path, required=True, help="SVG file to write")
    arguments = parser.parse_args()
    reports = [json.loads(path.read_text()) for path in arguments.report_paths]
    if len({(report["change_count"], report["core_count"]) for report in reports}) > 1:
        parser.error("the files differ in change_count or core_count")
    arguments.output.write_text(draw_chart(reports))


if __name__ == "__main__":
    main()
