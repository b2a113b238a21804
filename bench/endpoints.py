#!/usr/bin/env python3
"""Time small and large requests to each endpoint of a running cluster, one at a time.

The script ingests a synthetic crawl of its own, so use an empty cluster. It prints
a Markdown table, and fails unless the views verify at the end.
"""

import argparse
import http.client
import itertools
import json
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import Any
from urllib.parse import urlencode, urlsplit

VIRAL_URL = "https://viral.example/"
LARGE_PAGE_URL = "https://large.example/"
LARGE_CLUSTER_SIZE = 20_000
ALL_VIEWS = ["count", "inlinks", "duplicates", "domain", "page"]


class Gateway:
    def __init__(self, endpoint: str) -> None:
        self.connection = http.client.HTTPConnection(urlsplit(endpoint).netloc)

    def send_request(self, method: str, path: str, body: bytes | None = None, **parameters: Any) -> bytes:
        self.connection.request(method, f"/v1/{path}?{urlencode(parameters)}", body)
        response = self.connection.getresponse()
        content = response.read()
        if response.status != 200:
            raise RuntimeError(f"{method} {path} answered {response.status}: {content[:500]!r}")
        return content


def format_change(url: str, **fields: Any) -> bytes:
    return json.dumps({"url": url, "fetched_at": "2020-01-01T00:00:00Z", **fields}).encode() + b"\n"


def print_timing(name: str, repeat_count: int, run_request: Callable[[], bytes]) -> None:
    milliseconds, byte_count = [], 0
    for _ in range(repeat_count):
        start_time = time.perf_counter()
        byte_count = len(run_request())
        milliseconds.append(1000 * (time.perf_counter() - start_time))
    print(f"| {name} | {byte_count:,} | {statistics.median(milliseconds):.1f} | {max(milliseconds):.1f} | {repeat_count} |", flush=True)


def time_endpoints(gateway: Gateway, lines: Iterator[bytes]) -> None:
    def ingest_changes(change_count: int) -> bytes:
        return gateway.send_request("POST", "ingest", b"".join(itertools.islice(lines, change_count)))

    def read_own_ingest() -> bytes:
        timestamp = json.loads(ingest_changes(1))["commit_timestamp"]
        return gateway.send_request("GET", "count", url=VIRAL_URL, indexed_through=timestamp)

    def time_query(label: str, repeat_count: int, path: str, **parameters: Any) -> None:
        print_timing(label, repeat_count, lambda: gateway.send_request("GET", path, **parameters))

    print("| Request | Response bytes | Median ms | Maximum ms | Runs |\n|---|--:|--:|--:|--:|")
    print_timing("`ingest`, 20,000 changes", 3, lambda: ingest_changes(20_000))
    members = [f"https://copy.example/{index}" for index in range(LARGE_CLUSTER_SIZE)]
    gateway.send_request("POST", "ingest", format_change(LARGE_PAGE_URL, links=members)
                         + b"".join(format_change(url, links=[], content_hash="copy") for url in members))
    gateway.send_request("POST", "wait")
    print_timing("`ingest`, 1 change", 50, lambda: ingest_changes(1))
    print_timing("`ingest` of 1 change, then `count` with `indexed_through`", 20, read_own_ingest)
    print_timing("`wait`, nothing to index", 20, lambda: gateway.send_request("POST", "wait"))
    time_query("`count` of the most linked URL", 500, "count", url=VIRAL_URL)
    time_query("the same with `fresh=true`", 500, "count", url=VIRAL_URL, fresh="true")
    time_query("`domain`", 500, "domain", name="viral.example")
    for limit, repeat_count in ((10, 500), (10_000, 20)):
        time_query(f"`inlinks`, {limit:,} items", repeat_count, "inlinks", url=VIRAL_URL, limit=limit)
        time_query(f"`duplicates`, {limit:,} items", repeat_count, "duplicates", url=members[0], limit=limit)
    time_query("`page`, no links", 500, "page", url=members[0])
    time_query(f"`page`, {len(members):,} links", 20, "page", url=LARGE_PAGE_URL)
    sources = [link["source"] for link in json.loads(gateway.send_request("GET", "inlinks", url=VIRAL_URL, limit=10_000))["inlinks"]]
    for urls, views, repeat_count in ((sources[:1], ALL_VIEWS, 500), (sources[::10], ["count"], 20), (sources[::10], ALL_VIEWS, 20)):
        body = json.dumps({"urls": urls, "views": views, "limit": 5}).encode()
        print_timing(f"`lookup`, URLs: {len(urls):,}, views: {len(views)}", repeat_count, lambda: gateway.send_request("POST", "lookup", body))
    time_query("`export/domains.jsonl`", 3, "export/domains.jsonl")
    time_query("`export/inlinks.jsonl`", 3, "export/inlinks.jsonl")
    time_query("`status`", 100, "status")
    time_query("`overview`", 100, "overview")

    def verify_views() -> bytes:
        content = gateway.send_request("POST", "verify")
        if not json.loads(content)["ok"]:
            raise RuntimeError(f"verification failed: {content[:500]!r}")
        return content

    print_timing("`verify`", 3, verify_views)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", default="http://127.0.0.1:7400")
    parser.add_argument("--binary", default="bin/cutwater", help="generates the crawl")
    arguments = parser.parse_args()
    crawl = subprocess.check_output([arguments.binary, "generate", "--workload", "viral-target", "--changes", "60100"])
    time_endpoints(Gateway(arguments.endpoint), iter(crawl.splitlines(keepends=True)))


if __name__ == "__main__":
    main()
