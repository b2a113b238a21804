"""Measure the freshness of live changes while a command, such as a bulk ingest, runs.

    python3 bench/bulk_load.py --rate 1000 -- bin/cutwater ingest crawls --priority bulk

Live changes go to CUTWATER_ENDPOINT in 20 requests per second. Each request has one
probe page; its freshness runs from the scheduled send until a default query counts
its link. The measurement ends once the command has exited and the index has caught up.
"""

import argparse
import itertools
import json
import os
import subprocess
import threading
import time
import urllib.error
import urllib.request
import uuid
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

BINARY_PATH = Path(__file__).resolve().parents[1] / "bin" / "cutwater"
ENDPOINT = os.environ.get("CUTWATER_ENDPOINT", "http://127.0.0.1:7400")
REQUESTS_PER_SECOND = 20
MAX_PENDING_REQUESTS = 256
# The pause between two polls of a probe is this fraction of its age, and so is the error.
POLL_FRACTION = 0.05


def call_gateway(path: str, body: bytes | None = None) -> dict[str, Any]:
    while True:
        try:
            with urllib.request.urlopen(ENDPOINT + path, body) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            if error.code not in (429, 503):
                raise
            time.sleep(int(error.headers["Retry-After"]))


def measure_freshness(lines: list[bytes], scheduled_time: float) -> float:
    # The host of a live change spreads the probes over the shards.
    origin = "/".join(json.loads(lines[0])["url"].split("/")[:3])
    target = f"{origin}/probe/{uuid.uuid4()}"
    probe = {"url": target + "/source", "fetched_at": "2020-01-01T00:00:00Z", "links": [target]}
    call_gateway("/v1/ingest", b"".join(lines) + json.dumps(probe).encode())
    while call_gateway(f"/v1/count?url={target}")["count"] == 0:
        time.sleep(POLL_FRACTION * (time.monotonic() - scheduled_time))
    return time.monotonic() - scheduled_time


def send_live_changes(rate: int, seed: int, stop: threading.Event) -> list[float]:
    """Return the freshness of each request, in seconds."""
    command = [str(BINARY_PATH), "generate", "--seed", str(seed), "--changes", str(10**9)]
    probes: list[Future[float]] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator, ThreadPoolExecutor(MAX_PENDING_REQUESTS) as executor:
        assert generator.stdout is not None
        for scheduled_time in itertools.count(time.monotonic() + 0.1, 1 / REQUESTS_PER_SECOND):
            lines = list(itertools.islice(generator.stdout, max(1, rate // REQUESTS_PER_SECOND)))
            if stop.wait(scheduled_time - time.monotonic()):
                break
            probes.append(executor.submit(measure_freshness, lines, scheduled_time))
        generator.kill()
    return [probe.result() for probe in probes]


def main() -> None:
    argument_parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    argument_parser.add_argument("--rate", type=int, default=1000, help="live changes per second")
    argument_parser.add_argument("--seed", type=int, default=2, help="seed of the live changes")
    argument_parser.add_argument("command", nargs="+")
    arguments = argument_parser.parse_args()
    stop = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        live_load = executor.submit(send_live_changes, arguments.rate, arguments.seed, stop)
        start_time = time.monotonic()
        try:
            subprocess.run(arguments.command, check=True)
            call_gateway("/v1/wait", b"")
        finally:
            stop.set()
        elapsed_seconds = time.monotonic() - start_time
    samples = sorted(live_load.result())
    median, p99 = (samples[int(fraction * len(samples))] for fraction in (0.5, 0.99))
    print(f"indexed after {elapsed_seconds:.1f} s; live freshness p50 {median:.2f} s, p99 {p99:.2f} s, {len(samples)} samples")


if __name__ == "__main__":
    main()
