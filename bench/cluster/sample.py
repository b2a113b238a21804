#!/usr/bin/env python3
"""Record the CPU states and the traffic of this machine, and the counters of its nodes, until it is killed.

Each sample is one gzip member with one JSON line, so the output is readable at any time. breakdown.py reads it.
"""

import argparse
import gzip
import json
import os
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from time_breakdown import read_cpu_states, read_process_counters


def read_machine_counters() -> dict[str, float]:
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # An overlay network counts its traffic on two interfaces, so only the busiest one is reported.
    busiest = max((fields for fields in interfaces if fields[0] != "lo"), key=lambda fields: int(fields[9]), default=interfaces[0])
    return read_cpu_states() | {"cores": os.cpu_count() or 1, "sent_bytes": int(busiest[9]), "sent_packets": int(busiest[10])}


def read_node_counters(pid_path: Path) -> dict[str, float]:
    pid = int(pid_path.read_text())
    arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    counters = read_process_counters({"pid": pid, "monitor_address": arguments[arguments.index("--monitor-listen") + 1]})
    return {name.removeprefix("cutwater_"): round(value, 3) for name, value in counters.items() if value and "_bucket{" not in name}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="the DIRECTORY of machine.sh")
    parser.add_argument("output", type=Path)
    parser.add_argument("--interval", type=float, default=3, help="seconds between samples")
    options = parser.parse_args()
    while True:
        time.sleep(options.interval - time.time() % options.interval)
        sample_time, counters = time.time(), {"machine": read_machine_counters()}
        for pid_path in options.directory.glob("*.pid"):
            try:
                counters[pid_path.stem] = read_node_counters(pid_path)
            except (OSError, ValueError):
                continue  # The process is restarting, or is no node.
        with gzip.open(options.output, "at") as output:
            print(json.dumps({"time": sample_time, "counters": counters}), file=output)


if __name__ == "__main__":
    main()
