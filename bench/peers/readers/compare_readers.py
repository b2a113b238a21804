#!/usr/bin/env python3
"""Compare the CPU time of `cutwater ingest` with that of fastwarc_pipeline.py on one WARC or WAT file."""

import argparse
import json
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

# The peer omits some rules of docs/reference/input.md, such as the normalization of escapes.
MIN_SHARED_LINK_SHARE = 0.98


def measure_cpu_seconds(command: list[str | Path], output_path: Path) -> float:
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    with output_path.open("wb") as output:
        subprocess.run(command, stdout=output, check=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def read_links(path: Path) -> set[tuple[str, str]]:
    with path.open("rb") as lines:
        return {(page["url"], link["url"]) for page in map(json.loads, lines) for link in page.get("links", ())}


def compare_readers(arguments: argparse.Namespace, directory: Path) -> bool:
    """Print the result as JSON, and return whether both readers found the same links."""
    endpoint = "--endpoint=" + json.loads((directory / "cluster/cluster.json").read_text())["endpoint"]
    commands = {binary: [binary, "ingest", endpoint, arguments.input] for binary in arguments.binaries}
    commands["fastwarc"] = [sys.executable, Path(__file__).with_name("fastwarc_pipeline.py"), arguments.input]
    output_path = directory / "output.jsonl"
    runs = [{name: measure_cpu_seconds(command, output_path) for name, command in commands.items()} for _ in range(arguments.repeats)]
    for command in (["wait"], ["export", f"--output-dir={directory / 'export'}"]):
        subprocess.run([arguments.binaries[0], *command, endpoint], stdout=sys.stderr, check=True)
    peer_links, exported_links = read_links(output_path), read_links(directory / "export/pages.jsonl")
    shared_share = len(peer_links & exported_links) / len(peer_links | exported_links)
    page_count = output_path.read_bytes().count(b"\n")
    rates = {name: [round(page_count / run[name]) for run in runs] for name in commands}
    ratios = {binary: round(statistics.median(rates[binary]) / statistics.median(rates["fastwarc"]), 2) for binary in arguments.binaries}
    print(json.dumps({"pages": page_count, "shared_link_share": round(shared_share, 4), "pages_per_cpu_second": rates, "ratio": ratios}))
    return shared_share >= MIN_SHARED_LINK_SHARE


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", type=Path)
    parser.add_argument("--binaries", nargs="+", default=["bin/cutwater"], help="builds to compare; the first also runs the cluster")
    parser.add_argument("--base-port", default="17400")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        command = [arguments.binaries[0], "up", f"--data-dir={directory}/cluster", "--stores=1", "--base-port", arguments.base_port]
        with subprocess.Popen(command, stdout=sys.stderr) as cluster:
            try:
                while not Path(directory, "cluster/cluster.json").exists():
                    if cluster.poll() is not None:
                        return 1
                    time.sleep(0.1)
                return 0 if compare_readers(arguments, Path(directory)) else 1
            finally:
                cluster.terminate()


if __name__ == "__main__":
    sys.exit(main())
