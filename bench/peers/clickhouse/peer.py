"""Runs embedded ClickHouse, and executes one command per line of stdin.

Usage: peer.py DATA_DIRECTORY SUFFIX_LIST BATCH_SIZE large-blocks|small-blocks
"""

import itertools
import sys
import tempfile
from pathlib import Path
from string import Template
from xml.sax.saxutils import escape

from chdb.session import Session  # type: ignore[import-not-found]

COMMON_SETTINGS = "default_compression_codec = 'ZSTD(1)', fsync_after_insert = 1, old_parts_lifetime = 1"
SMALL_BLOCK_SETTINGS = f"{COMMON_SETTINGS}, min_compress_block_size = 16384, max_compress_block_size = 32768"
# A point query decodes one granule and one block of each column, so only small ones suit an index that is served.
TABLE_SETTINGS = {
    "large-blocks": {"settings": COMMON_SETTINGS, "page_settings": f"{COMMON_SETTINGS}, index_granularity = 128"},
    "small-blocks": {
        "settings": f"{SMALL_BLOCK_SETTINGS}, index_granularity = 256",
        "page_settings": f"{SMALL_BLOCK_SETTINGS}, index_granularity = 8",
    },
}


def run_script(session: Session, name: str, **variables: str) -> None:
    script = Template(Path(__file__).with_name(name).read_text()).substitute(variables)
    for statement in script.split(";\n")[:-1]:
        session.query(statement)


def open_session(data_directory: Path, suffix_list_path: Path) -> Session:
    configuration_path = data_directory / "config.xml"
    configuration_path.write_text(
        f"""<clickhouse>
        <top_level_domains_path>{escape(str(suffix_list_path.parent))}/</top_level_domains_path>
        <top_level_domains_lists>
            <public_suffix_list>{escape(suffix_list_path.name)}</public_suffix_list>
        </top_level_domains_lists>
        </clickhouse>"""
    )
    session = Session(f"{data_directory / 'data'}?config-file={configuration_path}")
    # The comparison is by CPU time, which more threads cannot reduce.
    session.query("SET max_threads = 1, input_format_parallel_parsing = 0, output_format_json_quote_64bit_integers = 0")
    session.query("CREATE DATABASE links")
    session.query("USE links")
    return session


def load_changes(session: Session, input_path: Path, batch_size: int) -> None:
    with input_path.open("rb", buffering=1 << 20) as input_file:
        while lines := list(itertools.islice(input_file, batch_size)):
            with tempfile.NamedTemporaryFile(dir="/dev/shm", buffering=1 << 20) as batch_file:
                batch_file.writelines(lines)
                batch_file.flush()
                run_script(session, "load.sql", batch_path=batch_file.name)


def main() -> None:
    data_directory, suffix_list_path, batch_size, layout = sys.argv[1:]
    session = open_session(Path(data_directory), Path(suffix_list_path))
    for line in sys.stdin:
        match line.rstrip("\n").split(" ", 1):
            case ["start"]:
                run_script(session, "schema.sql", **TABLE_SETTINGS[layout])
            case ["load", input_path]:
                load_changes(session, Path(input_path), int(batch_size))
            case ["flush"]:
                pass  # Each insert has synced its parts.
            case ["measure", size_path]:
                result = session.query("SELECT sum(bytes_on_disk) FROM system.parts WHERE active")
                Path(size_path).write_bytes(result.bytes())
            case ["export", output_directory]:
                run_script(session, "export.sql", output_directory=output_directory)
            case _:
                sys.exit(f"unknown command {line!r}")
        print("done", flush=True)


if __name__ == "__main__":
    main()
