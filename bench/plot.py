#!/usr/bin/env python3
"""Plots JSON files of "cutwater bench" as SVG line charts."""

import argparse
import json
import math
from collections.abc import Callable
from dataclasses import dataclass
from html import escape
from pathlib import Path
from typing import Any

Report = dict[str, Any]
Point = tuple[float, float]

PANEL_WIDTH, PANEL_HEIGHT, COLUMN_COUNT = 440, 220, 2
LEFT_MARGIN, RIGHT_MARGIN, TOP_MARGIN, BOTTOM_MARGIN = 64, 28, 34, 44
COLORS = ["#1f6feb", "#d1242f"]
CURVE_METRICS = {
    "changes_per_s": "Changes per second",
    "freshness_p99_ms": "Freshness p99, ms",
    "changes_per_cpu_s": "Changes per CPU-second",
    "messages_per_change": "Messages per change",
}


@dataclass
class Panel:
    title: str
    # A panel with one series leaves its name empty.
    series: dict[str, list[Point]]


@dataclass
class Axis:
    label: str
    ticks: list[float]
    # Maps a value to the range from 0 to 1.
    scale: Callable[[float], float]


def build_linear_axis(label: str, highest: float) -> Axis:
    magnitude = 10 ** math.floor(math.log10(max(highest, 4) / 4))
    step = next(factor * magnitude for factor in (1, 2, 5, 10) if 4 * factor * magnitude >= highest)
    ticks = [index * step for index in range(max(math.ceil(highest / step), 1) + 1)]
    return Axis(label, ticks, lambda value: value / ticks[-1])


def format_text(x: float, y: float, text: str, attributes: str = 'text-anchor="middle"') -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" {attributes}>{escape(text)}</text>'


def draw_panel(panel: Panel, x_axis: Axis, has_markers: bool) -> list[str]:
    y_axis = build_linear_axis("", max((y for points in panel.series.values() for _, y in points), default=0))
    right, bottom = PANEL_WIDTH - RIGHT_MARGIN, PANEL_HEIGHT - BOTTOM_MARGIN

    def locate_point(x: float, y: float) -> Point:
        return LEFT_MARGIN + x_axis.scale(x) * (right - LEFT_MARGIN), bottom - y_axis.scale(y) * (bottom - TOP_MARGIN)

    elements = [format_text(LEFT_MARGIN, 20, panel.title, 'font-weight="bold"')]
    for tick in y_axis.ticks:
        _, y = locate_point(x_axis.ticks[0], tick)
        elements.append(f'<path d="M{LEFT_MARGIN} {y:.1f}H{right}" stroke="#d0d7de"/>')
        elements.append(format_text(LEFT_MARGIN - 6, y + 4, f"{tick:,.0f}", 'text-anchor="end"'))
    elements += [format_text(locate_point(tick, 0)[0], bottom + 16, f"{tick:,.0f}") for tick in x_axis.ticks]
    elements.append(format_text((LEFT_MARGIN + right) / 2, bottom + 32, x_axis.label))
    for index, (name, points) in enumerate(panel.series.items()):
        positions, color = [locate_point(x, y) for x, y in points], COLORS[index]
        path = " ".join(f"{x:.1f},{y:.1f}" for x, y in positions)
        elements.append(f'<polyline points="{path}" fill="none" stroke="{color}" stroke-width="1.5"/>')
        if has_markers:
            elements += [f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3" fill="{color}"/>' for x, y in positions]
        if name:
            elements.append(format_text(right - 90 * index, 20, name, f'text-anchor="end" fill="{color}"'))
    return elements


def draw_chart(panels: list[Panel], x_axis: Axis, has_markers: bool) -> str:
    width, height = COLUMN_COUNT * PANEL_WIDTH, math.ceil(len(panels) / COLUMN_COUNT) * PANEL_HEIGHT
    lines = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
    ]
    for index, panel in enumerate(panels):
        row, column = divmod(index, COLUMN_COUNT)
        lines.append(f'<g transform="translate({column * PANEL_WIDTH} {row * PANEL_HEIGHT})">')
        lines += [*draw_panel(panel, x_axis, has_markers), "</g>"]
    return "\n".join([*lines, "</svg>\n"])


def draw_curve(reports: list[Report]) -> str:
    runs = sorted((report["metrics"] for report in reports), key=lambda metrics: metrics["store_processes"])
    store_counts = [metrics["store_processes"] for metrics in runs]
    span = math.log(store_counts[-1] / store_counts[0]) or 1
    x_axis = Axis("Stores", store_counts, lambda count: math.log(count / store_counts[0]) / span)
    panels = [
        Panel(title, {"": [(metrics["store_processes"], metrics[name]) for metrics in runs]})
        for name, title in CURVE_METRICS.items()
    ]
    return draw_chart(panels, x_axis, has_markers=True)


def draw_load(reports: list[Report]) -> str:
    runs = sorted((report["metrics"] for report in reports), key=lambda metrics: metrics["changes_per_s"])

    def list_samples(name: str) -> list[Point]:
        return [(metrics["changes_per_s"], metrics[name]) for metrics in runs]

    panels = [
        Panel("Freshness, ms", {"p50": list_samples("freshness_p50_ms"), "p99": list_samples("freshness_p99_ms")}),
        Panel("Changes per CPU-second", {"": list_samples("changes_per_cpu_s")}),
    ]
    return draw_chart(panels, build_linear_axis("Changes per second", runs[-1]["changes_per_s"]), has_markers=True)


def draw_timeline(report: Report) -> str:
    entries = report["timeline"]

    def list_samples(name: str) -> list[Point]:
        return [(entry["elapsed_s"], entry["cluster"][name]) for entry in entries if "cluster" in entry]

    rates = [
        (entry["elapsed_s"], entry["acknowledged"] - previous["acknowledged"])
        for previous, entry in zip(entries, entries[1:])
    ]
    freshness = [(entry["elapsed_s"], entry["freshness_p99_ms"]) for entry in entries if entry["freshness_p99_ms"]]
    panels = [
        Panel("Acknowledged changes per second", {"": rates}),
        Panel("Freshness p99 by scheduled second, ms", {"": freshness}),
        Panel("Lag of the oldest stable timestamp, ms", {"": list_samples("stable_lag_ms")}),
        Panel("Resolved locks", {"rollbacks": list_samples("rollbacks"), "roll-forwards": list_samples("roll_forwards")}),
    ]
    return draw_chart(panels, build_linear_axis("Seconds", entries[-1]["elapsed_s"]), has_markers=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    charts = {"curve": draw_curve, "load": draw_load, "timeline": lambda reports: draw_timeline(reports[0])}
    parser.add_argument("chart", choices=charts, help="a file per cluster size, a file per rate, or one run by second")
    parser.add_argument("report_paths", type=Path, nargs="+", metavar="JSON_FILE")
    parser.add_argument("--output", type=Path, required=True, help="SVG file to write")
    arguments = parser.parse_args()
    reports = [json.loads(path.read_text()) for path in arguments.report_paths]
    if not all(report["passed"] for report in reports):
        parser.error("every file must be of a run that failed no check")
    if arguments.chart != "load" and not all("store_processes" in report["metrics"] for report in reports):
        parser.error("every file must be the first partition's, of a run with --endpoint")
    if arguments.chart == "timeline" and len(reports) > 1:
        parser.error("a timeline takes one file")
    arguments.output.write_text(charts[arguments.chart](reports))


if __name__ == "__main__":
    main()
