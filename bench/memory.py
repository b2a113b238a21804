"""Overload a local cluster, and compare each role's peak resident memory with its --memory.

    python3 bench/memory.py --store 512MiB --worker 512MiB --gateway 1GiB

Each scenario has a new cluster, and ends with "cutwater verify". The exit code is 1 if
a node has exceeded its budget.
"""

import argparse
import collections
import contextlib
import http.client
import itertools
import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

BINARY_PATH = Path(__file__).resolve().parents[1] / "bin" / "cutwater"
ROLES = ["gateway", "coordinator", "store", "store", "store", "worker"]
MONITOR_PORT_OFFSET = 10
RETRY_DELAY_SECONDS = 0.1
LARGE_PAGE_URL = "https://large.example/0"

# A path, and the body of a POST.
Request = tuple[str, bytes | None]


@dataclass
class Node:
    role: str
    process: subprocess.Popen[bytes]
    monitor_port: int


@dataclass
class Scenario:
    # Each client calls its function for the next request.
    clients: list[Callable[[], Request]]
    pauses_store: bool = False
    # JSON Lines that are indexed before the load.
    preload: bytes = b""


def send_request(port: int, path: str, body: bytes | None = None) -> tuple[int, bytes]:
    """Return the status, or 0 if the connection has failed, and the last MiB of the body."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        try:
            connection.request("GET" if body is None else "POST", path, body)
            response, last_chunk = connection.getresponse(), b""
            while chunk := response.read(1 << 20):
                last_chunk = chunk
            return response.status, last_chunk
        except (OSError, http.client.HTTPException):
            return 0, b""


@contextlib.contextmanager
def run_cluster(arguments: argparse.Namespace) -> Iterator[list[Node]]:
    for port in range(arguments.base_port, arguments.base_port + MONITOR_PORT_OFFSET + len(ROLES)):
        # This fails if the port is in use, so that no other server gets the load.
        socket.create_server(("127.0.0.1", port)).close()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        nodes = []
        for port, role in enumerate(ROLES, arguments.base_port):
            command = [str(BINARY_PATH), role, f"--memory={getattr(arguments, role)}", f"--coordinators=127.0.0.1:{arguments.base_port + 1}"]
            command += [f"--monitor-listen=127.0.0.1:{port + MONITOR_PORT_OFFSET}", "--debug", "--log-level=error"]
            command += [] if role == "worker" else [f"--listen=127.0.0.1:{port}"]
            command += [f"--data-dir={directory}/{port}"] if role in ("coordinator", "store") else []
            nodes.append(Node(role, stack.enter_context(subprocess.Popen(command)), port + MONITOR_PORT_OFFSET))
            stack.callback(nodes[-1].process.kill)
        while any(send_request(node.monitor_port, "/readyz")[0] != 200 for node in nodes):
            if any(node.process.poll() is not None for node in nodes):
                raise RuntimeError("a node exited before it was ready")
            time.sleep(RETRY_DELAY_SECONDS)
        yield nodes


def format_large_page(index: int) -> bytes:
    """Return a page with 20,000 links that reach the limit of 16 MiB and do not compress."""
    links = [f"https://target.example/{os.urandom(380).hex()}" for _ in range(20_000)]
    return json.dumps({"url": f"https://large.example/{index}", "fetched_at": "2020-01-01T00:00:00Z", "links": links}).encode() + b"\n"


def format_large_record() -> bytes:
    """Return a WARC record with nearly 32 MiB of windows-1252 text, which triples in UTF-8."""
    response = b"HTTP/1.1 200 OK\r\nContent-Type: text/html; charset=windows-1252\r\n\r\n<p>" + b"\x80" * (31 << 20)
    fields = ["WARC/1.0", "WARC-Type: response", f"WARC-Target-URI: {LARGE_PAGE_URL}", "WARC-Date: 2020-01-01T00:00:00Z"]
    fields += ["Content-Type: application/http; msgtype=response", f"Content-Length: {len(response)}"]
    return "\r\n".join(fields).encode() + b"\r\n\r\n" + response + b"\r\n\r\n"


def build_scenarios(seed: int) -> dict[str, Scenario]:
    lines = subprocess.check_output([BINARY_PATH, "generate", "--seed", str(seed), "--changes", "60000"]).splitlines(keepends=True)
    batches = itertools.cycle([b"".join(lines[start : start + 100]) for start in range(0, len(lines), 100)])
    large_pages = itertools.cycle([format_large_page(index) for index in range(12)])
    large_records = format_large_record() * 6
    large_lookup = json.dumps({"urls": [f"https://example.com/{index}/" + "x" * 4000 for index in range(1000)]}).encode()

    def ingest_batch() -> Request:
        return "/v1/ingest", next(batches)

    def ingest_large_page() -> Request:
        return "/v1/ingest", next(large_pages)

    reads = [lambda: ("/v1/lookup", large_lookup)] * 128 + [lambda: ("/v1/export/inlinks.parquet", None)] * 40
    return {
        "ingest": Scenario([ingest_batch] * 256),
        "paused-store": Scenario([ingest_batch] * 256, pauses_store=True),
        "large-pages": Scenario([ingest_large_page] * 16),
        "large-records": Scenario([lambda: ("/v1/ingest", large_records)] * 6),
        "lookups-and-exports": Scenario([ingest_batch] * 32 + reads),
        "large-page-reads": Scenario([lambda: (f"/v1/page?url={LARGE_PAGE_URL}", None)] * 256, preload=format_large_page(0)),
    }


def run_load(scenario: Scenario, nodes: list[Node], port: int, seconds: float) -> collections.Counter[int]:
    """Return the number of responses with each status."""
    end_time = time.monotonic() + seconds

    def run_client(get_request: Callable[[], Request]) -> collections.Counter[int]:
        statuses: collections.Counter[int] = collections.Counter()
        while time.monotonic() < end_time:
            status, _ = send_request(port, *get_request())
            statuses[status] += 1
            if status != 200:
                time.sleep(RETRY_DELAY_SECONDS)
        return statuses

    with ThreadPoolExecutor(len(scenario.clients)) as executor:
        results = executor.map(run_client, scenario.clients)
        if scenario.pauses_store:
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                time.sleep(seconds / 3)
                nodes[ROLES.index("store")].process.send_signal(signal_number)
        return sum(results, collections.Counter())


def measure_peak_share(node: Node) -> float:
    """Return the peak resident memory of node as a fraction of its budget."""
    peak_kibibytes = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[0]
    budget_bytes = re.findall(rb"\ncutwater_memory_budget_bytes (\S+)", send_request(node.monitor_port, "/metrics")[1])[0]
    return 1024 * int(peak_kibibytes) / float(budget_bytes)


def main() -> None:
    argument_parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for role, budget in {"coordinator": "128MiB", "store": "512MiB", "worker": "512MiB", "gateway": "1GiB"}.items():
        argument_parser.add_argument(f"--{role}", default=budget, help=f"--memory of a {role} (default {budget})")
    argument_parser.add_argument("--seconds", type=float, default=20, help="duration of each scenario")
    argument_parser.add_argument("--seed", type=int, default=1, help="seed of the crawl")
    argument_parser.add_argument("--base-port", type=int, default=7500, help="first of 16 loopback ports")
    argument_parser.add_argument("scenarios", nargs="*", help="default: all")
    arguments = argument_parser.parse_args()
    scenarios, greatest_share = build_scenarios(arguments.seed), 0.0
    for name in arguments.scenarios or scenarios:
        with run_cluster(arguments) as nodes:
            endpoint = f"--endpoint=http://127.0.0.1:{arguments.base_port}"
            if preload := scenarios[name].preload:
                subprocess.run([BINARY_PATH, "ingest", "-", endpoint], input=preload, check=True, capture_output=True)
                subprocess.run([BINARY_PATH, "wait", endpoint], check=True, capture_output=True)
            statuses = run_load(scenarios[name], nodes, arguments.base_port, arguments.seconds)
            for command in ("wait", "verify"):
                subprocess.run([BINARY_PATH, command, endpoint], check=True, stdout=subprocess.DEVNULL)
            shares = {role: max(measure_peak_share(node) for node in nodes if node.role == role) for role in ROLES}
        print(f"{name}: " + ", ".join(f"{role} {share:.0%}" for role, share in shares.items()) + f"; statuses {dict(statuses)}", flush=True)
        greatest_share = max(greatest_share, *shares.values())
    sys.exit(greatest_share > 1)


if __name__ == "__main__":
    main()
