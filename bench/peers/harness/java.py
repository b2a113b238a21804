"""Flink and Fluo, each in a JVM that executes one command per line of its stdin."""

import os
import subprocess
from pathlib import Path

from .system import BUILD_DIRECTORY, ROOT_DIRECTORY, System

JAVA8_HOME = Path(os.environ.get("JAVA8_HOME") or BUILD_DIRECTORY / "java8")
JAVA_COMMANDS = {
    "flink": ["java", "-Xms8g", "-Xmx8g", "--add-opens=java.base/java.util=ALL-UNNAMED"],
    "fluo": [str(JAVA8_HOME / "bin/java"), "-Xms4g", "-Xmx4g"],
}


class JavaPeer(System):
    def __init__(self, directory: Path, log_path: Path, module: str) -> None:
        super().__init__(directory, log_path)
        self.module = module

    def send_command(self, command: str) -> None:
        process = self.processes[0]
        assert process.stdin and process.stdout
        print(command, file=process.stdin, flush=True)
        if (reply := process.stdout.readline()) != "done\n":
            raise RuntimeError(f"command {command!r}: expected the reply 'done', got {reply!r}")

    def start_servers(self) -> None:
        target_directory = ROOT_DIRECTORY / "java" / self.module / "target"
        jars = [*target_directory.glob("*.jar"), *sorted(target_directory.glob("dependency/*.jar"))]
        self.start_process(
            *JAVA_COMMANDS[self.module],
            "-XX:+UseParallelGC",
            "-XX:+UseTransparentHugePages",
            f"-Djava.io.tmpdir={self.directory}",
            "-classpath",
            os.pathsep.join(map(str, jars)),
            f"peers.{self.module}.{self.module.title()}Peer",
            self.directory,
            BUILD_DIRECTORY / "public_suffix_list.dat",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.send_command("start")

    def load_changes(self, input_path: Path) -> None:
        self.send_command(f"load {input_path}")

    def flush_buffers(self) -> None:
        self.send_command("flush")

    def export_views(self, output_directory: Path) -> None:
        self.send_command(f"export {output_directory}")
