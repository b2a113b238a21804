"""ClickHouse, embedded in a Python process by its makers' package chdb."""

from pathlib import Path

from .embedded import EmbeddedPeer
from .system import BUILD_DIRECTORY, ROOT_DIRECTORY, SUFFIX_LIST_PATH


class ClickHouse(EmbeddedPeer):
    def __init__(self, directory: Path, log_path: Path, layout: str, batch_size: int) -> None:
        super().__init__(directory, log_path)
        self.layout = layout
        self.batch_size = batch_size

    def format_command_line(self) -> list[object]:
        program = [BUILD_DIRECTORY / "clickhouse/bin/python", ROOT_DIRECTORY / "clickhouse/peer.py"]
        return [*program, self.directory, SUFFIX_LIST_PATH, self.batch_size, self.layout]

    def measure_data_bytes(self) -> int:
        size_path = self.directory / "size"
        self.send_command(f"measure {size_path}")
        return int(size_path.read_text())
