#!/usr/bin/env python3
"""Time `block` and `unblock` of a domain to which every page links, beside live ingest.

Usage: bench/block_sweep.py BINARY [--stores N] [--pages N]

It starts a cluster on the default ports, so run it in a network namespace of its own. Each node has
--node-cores as its GOMAXPROCS, so that the capacity follows the number of stores. Freshness runs from
the scheduled time of a request until a default query shows it. The run fails unless `verify` passes.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ENDPOINT = "http://127.0.0.1:7400"
BLOCKED_DOMAIN = "spam.example"
REQUEST_PAGES, REQUEST_INTERVAL_SECONDS = 50, 0.1


def format_url(number: int) -> str:
    return f"https://www.{number * 2654435761 % 20011:x}.{('com', 'org', 'net', 'de')[number % 4]}/{number}"


def format_page(number: int, page_count: int, last_link: str) -> str:
    links = [format_url(random.randrange(page_count)) for _ in range(4)] + [last_link]
    return json.dumps({"url": format_url(number), "fetched_at": "2026-01-01T00:00:00Z", "links": links}) + "\n"


def call_gateway(path: str, body: bytes | None = None) -> dict[str, object]:
    while True:
        try:
            with urllib.request.urlopen(ENDPOINT + path, body) as response:
                return dict(json.load(response))
        except urllib.error.HTTPError as error:
            if error.code not in (429, 503):
                raise
            time.sleep(0.1)


def measure_freshness(first_number: int, page_count: int, scheduled_time: float) -> float:
    target = f"https://probe.example/{first_number}"
    lines = [format_page(first_number + offset, page_count, target) for offset in range(REQUEST_PAGES)]
    call_gateway("/v1/ingest", "".join(lines).encode())
    while call_gateway(f"/v1/count?url={target}")["count"] != REQUEST_PAGES:
        time.sleep(0.05)
    return time.monotonic() - scheduled_time


def time_command(binary: str, command: str, first_number: int, page_count: int) -> str:
    start_time = time.monotonic()
    process = subprocess.Popen([binary, command, "--domain", BLOCKED_DOMAIN], stdout=subprocess.DEVNULL)
    with ThreadPoolExecutor(128) as pool:
        futures = []
        scheduled_time = start_time
        while process.poll() is None:
            futures.append(pool.submit(measure_freshness, first_number, page_count, scheduled_time))
            first_number, scheduled_time = first_number + REQUEST_PAGES, scheduled_time + REQUEST_INTERVAL_SECONDS
            time.sleep(max(scheduled_time - time.monotonic(), 0))
        seconds = time.monotonic() - start_time
    if process.returncode != 0:
        raise RuntimeError(f"{command} exited with {process.returncode}")
    percentiles = statistics.quantiles([future.result() for future in futures], n=100, method="inclusive")
    return f"{command} {seconds:.1f} s, freshness p50 {percentiles[49]:.2f} s and p99 {percentiles[98]:.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--pages", type=int, default=1_000_000)
    parser.add_argument("--node-cores", default="1")
    options = parser.parse_args()
    binary, page_count = options.binary, options.pages
    with tempfile.TemporaryDirectory() as directory:
        crawl_path = Path(directory, "crawl.jsonl")
        with crawl_path.open("w") as crawl:
            for number in range(page_count):
                crawl.write(format_page(number, page_count, f"https://{BLOCKED_DOMAIN}/{number % 50_000}"))
        cluster = subprocess.Popen(
            [binary, "up", f"--data-dir={directory}/data", f"--stores={options.stores}", "--memory=2GiB"]
            + [f"--workers={max(options.stores // 2, 1)}", "--ranking-views=false"],
            env=os.environ | {"GOMAXPROCS": options.node_cores},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            for arguments in (["ingest", "--initial-load", "--connect-timeout=1m", str(crawl_path)], ["wait"]):
                subprocess.run([binary, *arguments], check=True, capture_output=True)
            results = [
                time_command(binary, command, first_number, page_count)
                for command, first_number in (("block", 2 * page_count), ("unblock", 4 * page_count))
            ]
            subprocess.run([binary, "verify"], check=True, capture_output=True)
            print(f"{options.stores} stores: " + "; ".join(results))
        finally:
            cluster.terminate()
            cluster.wait()


if __name__ == "__main__":
    main()
