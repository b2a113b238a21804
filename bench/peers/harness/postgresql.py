"""A PostgreSQL primary with two quorum standbys."""

import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

from .system import BUILD_DIRECTORY, CORE_COUNT, ROOT_DIRECTORY, System, find_free_ports, sum_file_bytes

SERVER_NAMES = ("primary", "standby1", "standby2")
LOADER = BUILD_DIRECTORY / "bin/postgresql"
BIN_DIRECTORY = Path(os.environ.get("POSTGRESQL_BIN") or BUILD_DIRECTORY / "postgresql/bin")
# PostgreSQL refuses to run as root.
SERVER_USER = "nobody" if os.geteuid() == 0 else None


class PostgreSQL(System):
    def __init__(self, directory: Path, log_path: Path, use_deltas: bool, batch_size: int) -> None:
        super().__init__(directory, log_path)
        self.use_deltas = use_deltas
        self.batch_size = batch_size
        self.base_port = find_free_ports(len(SERVER_NAMES))
        self.server_options: dict[str, Any] = {"user": SERVER_USER, "cwd": directory}

    def format_address(self, server_index: int) -> str:
        return f"host=127.0.0.1 port={self.base_port + server_index} user=postgres sslmode=disable"

    def query_value(self, server_index: int, query: str) -> str:
        """Returns the result of query, or "" if the server refuses it."""
        command = [str(BIN_DIRECTORY / "psql"), self.format_address(server_index), "-XAtc", query]
        return subprocess.run(command, capture_output=True, text=True, check=False).stdout.strip()

    def start_server(self, server_index: int) -> None:
        name = SERVER_NAMES[server_index]
        settings = [f"--port={self.base_port + server_index}", f"--cluster-name={name}"]
        self.start_process(BIN_DIRECTORY / "postgres", "-D", name, *settings, **self.server_options)
        self.wait_until(lambda: self.query_value(server_index, "SHOW data_directory") == str(self.directory / name))

    def start_servers(self) -> None:
        if SERVER_USER:
            shutil.chown(self.directory, SERVER_USER)
        initdb_flags = ["--username=postgres", "--auth=trust", "--locale=C", "--encoding=UTF8", "--wal-segsize=64"]
        self.run_command(BIN_DIRECTORY / "initdb", "-D", "primary", *initdb_flags, **self.server_options)
        with (self.directory / "primary/postgresql.conf").open("a") as configuration:
            configuration.write((ROOT_DIRECTORY / "postgresql/postgresql.conf").read_text())
        self.start_server(0)
        for server_index, name in enumerate(SERVER_NAMES[1:], 1):
            flags = ["--write-recovery-conf", "--checkpoint=fast", "--create-slot", f"--slot={name}"]
            source = self.format_address(0)
            self.run_command(BIN_DIRECTORY / "pg_basebackup", "-d", source, "-D", name, *flags, **self.server_options)
            self.start_server(server_index)
        self.wait_for_standbys()
        schema_path = ROOT_DIRECTORY / "postgresql/schema.sql"
        self.run_command(BIN_DIRECTORY / "psql", self.format_address(0), "-Xv", "ON_ERROR_STOP=1", "-f", schema_path)

    def wait_for_standbys(self) -> None:
        position = self.query_value(0, "SELECT pg_current_wal_flush_lsn()")
        query = f"SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum' AND replay_lsn >= '{position}'"
        self.wait_until(lambda: self.query_value(0, query) == "2")

    def load_changes(self, input_path: Path) -> None:
        partition_count = max(1, CORE_COUNT // 4) if self.use_deltas else 0
        flags = [f"-database={self.format_address(0)}", f"-rollup-partitions={partition_count}"]
        flags.append(f"-batch-size={self.batch_size}")
        self.run_command(LOADER, *flags, "load", input_path, env={**os.environ, "GOGC": "400"})

    def flush_buffers(self) -> None:
        self.wait_for_standbys()
        # A clean shutdown makes a checkpoint on the primary and a restartpoint on each standby.
        self.stop_processes()

    def measure_data_bytes(self) -> int:
        return sum_file_bytes(self.directory, "primary/base/*/*")

    def export_views(self, output_directory: Path) -> None:
        # Reading a standby checks the replication too.
        self.start_server(2)
        self.run_command(LOADER, f"-database={self.format_address(2)}", "export", output_directory)
