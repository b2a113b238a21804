#!/usr/bin/env python3
"""Measures clients that each wait for an answer before they send their next request."""

import argparse
import http.client
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit


def run_client(arguments: argparse.Namespace, client_index: int) -> list[float]:
    """Returns the latency of each request, in seconds."""
    connection = http.client.HTTPConnection(urlsplit(arguments.endpoint).netloc)
    latencies, deadline = [], time.monotonic() + arguments.seconds
    while time.monotonic() < deadline:
        prefix = f"https://site{client_index}.example/{time.time_ns()}/"
        page = {"fetched_at": "2020-01-01T00:00:00Z", "links": ["/a", "/b"]}
        body = "".join(json.dumps({"url": f"{prefix}{index}", **page}) + "\n" for index in range(arguments.pages))
        start_time = time.monotonic()
        connection.request("POST", "/v1/ingest", body.encode())
        response = connection.getresponse()
        answer = json.load(response)
        if answer.get("committed") != arguments.pages:
            raise RuntimeError(f"ingest returned status {response.status}: {answer}")
        latencies.append(time.monotonic() - start_time)
    return latencies


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", default=os.environ.get("CUTWATER_ENDPOINT", "http://127.0.0.1:7400"))
    parser.add_argument("--clients", type=int, default=1)
    parser.add_argument("--pages", type=int, default=1, help="pages in each request")
    parser.add_argument("--seconds", type=float, default=5)
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.clients) as pool:
        results = pool.map(lambda index: run_client(arguments, index), range(arguments.clients))
        latencies = sorted(latency for result in results for latency in result)
    median, p99 = (1000 * latencies[int(len(latencies) * quantile)] for quantile in (0.5, 0.99))
    rate = len(latencies) * arguments.pages / arguments.seconds
    print(f"{arguments.clients} x {arguments.pages} pages: {rate:.0f} pages/s, p50 {median:.1f} ms, p99 {p99:.1f} ms")


if __name__ == "__main__":
    main()
