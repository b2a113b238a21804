"""The steps that every measured system implements, and process handling."""

import os
import random
import socket
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = ROOT_DIRECTORY / "build"
SUFFIX_LIST_PATH = BUILD_DIRECTORY / "public_suffix_list.dat"
CORE_COUNT = len(os.sched_getaffinity(0))
START_TIMEOUT_SECONDS = 60
STOP_TIMEOUT_SECONDS = 120


class System(ABC):
    """One system with its data in directory. The output of its processes goes to log_path."""

    def __init__(self, directory: Path, log_path: Path) -> None:
        self.directory = directory
        self.log_path = log_path
        self.processes: list[subprocess.Popen[str]] = []

    @abstractmethod
    def start_servers(self) -> None:
        """Returns once the empty system accepts changes."""

    @abstractmethod
    def load_changes(self, input_path: Path) -> None:
        """Returns once all changes are committed and all four views show them."""

    def wait_for_retention(self) -> None:
        """Returns once no garbage of the load is too young to be collected."""

    @abstractmethod
    def flush_buffers(self) -> None:
        """Writes out the buffered data that only a timer or more input would flush."""

    def measure_data_bytes(self) -> int | None:
        """Returns the size of one copy of the data without its log, after flush_buffers, or None if unknown."""
        return None

    @abstractmethod
    def export_views(self, output_directory: Path) -> None:
        """Writes the five files of `cutwater export`."""

    def run_command(self, *command: object, **options: Any) -> None:
        with self.log_path.open("a") as log:
            subprocess.run(list(map(str, command)), stdout=log, stderr=log, check=True, **options)

    def start_process(self, *command: object, **options: Any) -> subprocess.Popen[str]:
        with self.log_path.open("a") as log:
            options = {"stdout": log, "stderr": log, **options}
            self.processes.append(subprocess.Popen(list(map(str, command)), text=True, **options))
        return self.processes[-1]

    def wait_until(self, is_ready: Callable[[], bool]) -> None:
        """Polls is_ready, and fails if a started process exits first."""
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not is_ready():
            if any(process.poll() is not None for process in self.processes):
                raise RuntimeError("a server exited")
            if time.monotonic() > deadline:
                raise TimeoutError(f"the servers were not ready after {START_TIMEOUT_SECONDS} s")
            time.sleep(0.1)

    def stop_processes(self) -> None:
        """Stops the processes cleanly, in start order."""
        while self.processes:
            process = self.processes.pop(0)
            process.terminate()
            try:
                process.wait(STOP_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()


def sum_file_bytes(directory: Path, pattern: str) -> int:
    return sum(path.stat().st_size for path in directory.glob(pattern) if path.is_file())


def find_free_ports(port_count: int) -> int:
    """Returns the first of port_count consecutive free loopback ports below the ephemeral range."""
    while True:
        base_port = random.randrange(10000, 32000)
        try:
            for port in range(base_port, base_port + port_count):
                with socket.socket() as listener:
                    listener.bind(("127.0.0.1", port))
        except OSError:
            continue
        return base_port
