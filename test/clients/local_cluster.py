"""Run bin/cutwater and a local cluster for the checks in this directory."""

import contextlib
import json
import os
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BINARY_PATH = REPOSITORY_ROOT / "bin" / "cutwater"
COMMAND_TIMEOUT_SECONDS = 180
# A gateway, three coordinators and three stores.
CLUSTER_PORT_COUNT = 16
# Below the ephemeral ports, so that no outgoing connection takes one.
RESERVABLE_BASE_PORTS = range(25500, 32000, CLUSTER_PORT_COUNT)

# The caller's shell may point commands and crawlers at another cluster.
for variable_name in list(os.environ):
    if variable_name.startswith("CUTWATER_") and variable_name != "CUTWATER_CORPUS_DIR":
        del os.environ[variable_name]


class Cluster:
    def __init__(self, endpoint: str, tls_directory: str | None = None, manifest_path: Path | None = None) -> None:
        self.endpoint = endpoint
        self.tls_directory = tls_directory
        self.manifest_path = manifest_path

    def get_credential_variables(self, scope: str) -> dict[str, str]:
        """Return the environment variables that give a client scope."""
        if not self.tls_directory:
            return {}
        directory = Path(self.tls_directory) / "client"
        return {"CUTWATER_CA_FILE": str(directory / "ca.crt"), "CUTWATER_TOKEN": (directory / f"{scope}.token").read_text()}

    def run_command(self, *arguments: str | Path, stdin: bytes = b"", expected_exit_code: int = 0) -> dict[str, Any]:
        """Run a client command and return its JSON result."""
        command = [BINARY_PATH, *arguments, "--json", "--endpoint", self.endpoint]
        environment = os.environ | self.get_credential_variables("admin")
        process = subprocess.run(
            command, input=stdin, env=environment, capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS, check=False
        )
        if process.returncode != expected_exit_code:
            raise AssertionError(f"{arguments} exited with {process.returncode}: {process.stderr.decode()}")
        return json.loads(process.stdout)


@contextlib.contextmanager
def reserve_base_port() -> Iterator[int]:
    """Yield the first of CLUSTER_PORT_COUNT free ports, which no other test is given meanwhile.

    As in internal/launcher/ports.go, the UDP port of the same number is the reservation.
    """
    for base_port in RESERVABLE_BASE_PORTS:
        with contextlib.ExitStack() as reservations:
            try:
                for port in range(base_port, base_port + CLUSTER_PORT_COUNT):
                    reservations.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield base_port
            return
    raise RuntimeError(f"no base port in {RESERVABLE_BASE_PORTS} has {CLUSTER_PORT_COUNT} consecutive free ports")


@contextlib.contextmanager
def run_cluster(*flags: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as data_directory, reserve_base_port() as base_port:
        command = [BINARY_PATH, "up", "--data-dir", data_directory, "--base-port", str(base_port), "--json", *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as launcher:
            try:
                # The launcher prints one line once the cluster serves.
                manifest = json.loads(launcher.stdout.readline())
                yield Cluster(manifest["endpoint"], manifest.get("tls_dir"), Path(data_directory) / "cluster.json")
            finally:
                launcher.terminate()
