"""A peer in one process, which executes one command per line of its stdin."""

import subprocess
from abc import abstractmethod
from pathlib import Path

from .system import System


class EmbeddedPeer(System):
    @abstractmethod
    def format_command_line(self) -> list[object]:
        """Returns the program and the arguments of the process."""

    def send_command(self, command: str) -> None:
        process = self.processes[0]
        assert process.stdin and process.stdout
        print(command, file=process.stdin, flush=True)
        if (reply := process.stdout.readline()) != "done\n":
            raise RuntimeError(f"command {command!r}: expected the reply 'done', got {reply!r}")

    def start_servers(self) -> None:
        self.start_process(*self.format_command_line(), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.send_command("start")

    def load_changes(self, input_path: Path) -> None:
        self.send_command(f"load {input_path}")

    def flush_buffers(self) -> None:
        self.send_command("flush")

    def export_views(self, output_directory: Path) -> None:
        self.send_command(f"export {output_directory}")
