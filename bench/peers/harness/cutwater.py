"""Cutwater through its command line."""

import json
import time
import urllib.request
from pathlib import Path
from typing import Any

from .system import BUILD_DIRECTORY, System, find_free_ports, sum_file_bytes

CUTWATER = BUILD_DIRECTORY / "bin/cutwater"
# As in `cutwater bench`: short, so that the collection of old versions falls inside the measurement.
GC_RETENTION_SECONDS = 15


class Cutwater(System):
    def __init__(self, directory: Path, log_path: Path, replica_count: int) -> None:
        super().__init__(directory, log_path)
        self.replica_count = replica_count
        self.base_port = find_free_ports(16)
        self.endpoint = ""

    def start_servers(self) -> None:
        data_directory = self.directory / "cluster"
        self.start_process(
            CUTWATER,
            "up",
            "--ranking-views=false",
            f"--data-dir={data_directory}",
            f"--base-port={self.base_port}",
            f"--stores={self.replica_count}",
            f"--replicas={self.replica_count}",
            f"--gc-retention={GC_RETENTION_SECONDS}s",
        )
        cluster_path = data_directory / "cluster.json"
        self.wait_until(cluster_path.exists)
        self.endpoint = json.loads(cluster_path.read_text())["endpoint"]

    def load_changes(self, input_path: Path) -> None:
        self.run_command(CUTWATER, "ingest", "--endpoint", self.endpoint, input_path)
        self.run_command(CUTWATER, "wait", "--endpoint", self.endpoint, "--timeout=10m")

    def get_response(self, path: str, method: str = "GET") -> Any:
        request = urllib.request.Request(self.endpoint + path, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return json.load(response)

    def wait_for_retention(self) -> None:
        timestamp = int(self.get_response("/v1/wait", "POST")["snapshot"].partition(".")[0])
        # Polling costs the cluster CPU time, so it starts once the safe point can have passed.
        time.sleep(GC_RETENTION_SECONDS)
        self.wait_until(lambda: int(self.get_response("/v1/status")["cluster"]["safe_point"]) >= timestamp)

    def flush_buffers(self) -> None:
        with self.log_path.open("a") as log:
            print("events:", self.get_response("/v1/status")["cluster"]["events"], file=log)
        self.stop_processes()

    def measure_data_bytes(self) -> int:
        return sum_file_bytes(self.directory, "cluster/store-*/data/runs/*") // self.replica_count

    def export_views(self, output_directory: Path) -> None:
        self.start_servers()
        self.run_command(CUTWATER, "wait", "--endpoint", self.endpoint, "--timeout=2m")
        self.run_command(CUTWATER, "export", "--endpoint", self.endpoint, "--output-dir", output_directory)
