"""Drops the run files of the stores under a directory from the page cache, until it is killed."""

import argparse
import contextlib
import os
import time
from pathlib import Path


def evict_run_files(directory: Path) -> None:
    for path in directory.glob("store-*/data/runs/*.run"):
        # A compaction may have deleted the file since it was listed.
        with contextlib.suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="parent of the stores' data directories")
    parser.add_argument("interval_seconds", type=float)
    arguments = parser.parse_args()
    while True:
        evict_run_files(arguments.directory)
        time.sleep(arguments.interval_seconds)


if __name__ == "__main__":
    main()
