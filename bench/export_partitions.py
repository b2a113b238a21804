#!/usr/bin/env python3
"""Time the partitions of an export on gateways of unequal speed, and then one whole export.

Usage: bench/export_partitions.py BINARY [--pages N] [--gateway-cores 1,2,3,3]

It starts a cluster on the default ports, so run it in a network namespace of its own. Each partition has a
gateway with one of --gateway-cores as its GOMAXPROCS. The run fails unless the partitions have all rows.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

COORDINATORS = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403"
FIRST_GATEWAY_PORT = 7600


def start_node(arguments: list[str], environment: dict[str, str]) -> subprocess.Popen[bytes]:
    quiet = subprocess.DEVNULL
    return subprocess.Popen(arguments, env=os.environ | environment, stdout=quiet, stderr=quiet)


def time_export(binary: str, flags: list[str]) -> tuple[float, Counter[str]]:
    with tempfile.TemporaryDirectory() as directory:
        start_time = time.monotonic()
        output = subprocess.check_output([binary, "export", "--json", f"--output-dir={directory}", *flags])
        return time.monotonic() - start_time, Counter(json.loads(output)["rows"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--pages", type=int, default=1_000_000)
    parser.add_argument("--gateway-cores", default="1,2,3,3")
    options = parser.parse_args()
    binary, core_counts = options.binary, options.gateway_cores.split(",")
    endpoints = [f"127.0.0.1:{FIRST_GATEWAY_PORT + index}" for index in range(len(core_counts))]
    with tempfile.TemporaryDirectory() as directory:
        cluster = [binary, "up", f"--data-dir={directory}", "--stores=4", "--replicas=1", "--ranking-views=false"]
        nodes = [start_node(cluster, {})]
        try:
            generate = [binary, "generate", "--workload=first-crawl", f"--changes={options.pages}"]
            with subprocess.Popen(generate, stdout=subprocess.PIPE) as crawl:
                load = [binary, "ingest", "--initial-load", "--connect-timeout=1m", "-"]
                subprocess.run(load, stdin=crawl.stdout, check=True, capture_output=True)
            for endpoint, core_count in zip(endpoints, core_counts, strict=True):
                gateway = [binary, "gateway", f"--listen={endpoint}", f"--coordinators={COORDINATORS}"]
                nodes.append(start_node([*gateway, "--shutdown-delay=0"], {"GOMAXPROCS": core_count}))
                subprocess.run([binary, "wait", f"--endpoint={endpoint}"], check=True, capture_output=True)
            snapshot = json.loads(subprocess.check_output([binary, "wait", "--json"]))["snapshot"]
            flags = ["--format=parquet", f"--snapshot={snapshot}"]
            partition_flags = [
                [*flags, f"--endpoint={endpoint}", f"--partition={index + 1}/{len(endpoints)}"]
                for index, endpoint in enumerate(endpoints)
            ]
            with ThreadPoolExecutor(len(endpoints)) as pool:
                results = list(pool.map(lambda own_flags: time_export(binary, own_flags), partition_flags))
            whole_seconds, row_counts = time_export(binary, flags)
            if sum((counts for _, counts in results), Counter[str]()) != +row_counts:
                raise RuntimeError(f"the partitions have the rows {results}, expected {row_counts} in all")
            times = " ".join(f"{seconds:.1f}" for seconds, _ in results)
            print(f"partitions {times} s; whole {whole_seconds:.1f} s; {row_counts['inlinks.parquet']} links")
        finally:
            for node in reversed(nodes):
                node.terminate()
                node.wait()


if __name__ == "__main__":
    main()
