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

# The caller's shell may point commands and crawlers at another cluster.
for variable_name in list(os.environ):
    if variable_name.startswith("CUTWATER_") and variable_name != "CUTWATER_CORPUS_DIR":
        del os.environ[variable_name]


class Cluster:
    def __init__(self, endpoint: str, tls_directory: str | None = None) -> None:
        self.endpoint = endpoint
        self.tls_directory = tls_directory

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


def find_free_base_port() -> int:
    for base_port in range(25500, 26000, CLUSTER_PORT_COUNT):
        with contextlib.suppress(OSError), contextlib.ExitStack() as listeners:
            for port in range(base_port, base_port + CLUSTER_PORT_COUNT):
                listeners.enter_context(socket.create_server(("127.0.0.1", port)))
            return base_port
    raise RuntimeError(f"ports 25500 to 25999 have no {CLUSTER_PORT_COUNT} consecutive free ones")


@contextlib.contextmanager
def run_cluster(*flags: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as data_directory:
        command = [BINARY_PATH, "up", "--data-dir", data_directory, "--base-port", str(find_free_base_port()), "--json", *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as launcher:
            try:
                # The launcher prints one line once the cluster serves.
                manifest = json.loads(launcher.stdout.readline())
                yield Cluster(manifest["endpoint"], manifest.get("tls_dir"))
            finally:
                launcher.terminate()
