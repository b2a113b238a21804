"""Flink and Fluo, each in a JVM."""

import os
from pathlib import Path

from .embedded import EmbeddedPeer
from .system import BUILD_DIRECTORY, ROOT_DIRECTORY, SUFFIX_LIST_PATH

JAVA8_HOME = Path(os.environ.get("JAVA8_HOME") or BUILD_DIRECTORY / "java8")
JAVA_COMMANDS = {
    "flink": ["java", "-Xms8g", "-Xmx8g", "--add-opens=java.base/java.util=ALL-UNNAMED"],
    "fluo": [str(JAVA8_HOME / "bin/java"), "-Xms4g", "-Xmx4g"],
}


class JavaPeer(EmbeddedPeer):
    def __init__(self, directory: Path, log_path: Path, module: str) -> None:
        super().__init__(directory, log_path)
        self.module = module

    def format_command_line(self) -> list[object]:
        target_directory = ROOT_DIRECTORY / "java" / self.module / "target"
        jars = [*target_directory.glob("*.jar"), *sorted(target_directory.glob("dependency/*.jar"))]
        return [
            *JAVA_COMMANDS[self.module],
            "-XX:+UseParallelGC",
            "-XX:+UseTransparentHugePages",
            f"-Djava.io.tmpdir={self.directory}",
            "-classpath",
            os.pathsep.join(map(str, jars)),
            f"peers.{self.module}.{self.module.title()}Peer",
            self.directory,
            SUFFIX_LIST_PATH,
        ]
