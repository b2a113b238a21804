"""Read a Parquet export with DuckDB, and compare it with the JSON Lines export of its snapshot."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

import duckdb
from local_cluster import BINARY_PATH, Cluster, run_cluster

LINKS_TYPE = "STRUCT(url VARCHAR, anchor VARCHAR, rel VARCHAR[])[]"
COLUMN_TYPES_BY_TABLE = {
    "inlink_counts": {"target": "VARCHAR", "count": "BIGINT"},
    "inlinks": {"target": "VARCHAR", "source": "VARCHAR", "anchor": "VARCHAR", "rel": "VARCHAR[]"},
    "clusters": {"content_hash": "VARCHAR", "size": "BIGINT", "canonical_url": "VARCHAR", "preferred_url": "VARCHAR"},
    "domains": {"domain": "VARCHAR"}
    | dict.fromkeys(["pages", "outlinks", "inlinks", "external_inlinks", "referring_domains"], "BIGINT"),
    "link_features": {"target": "VARCHAR"}
    | dict.fromkeys(["external_inlinks", "followed_external_inlinks", "referring_domains"], "BIGINT")
    | {"anchors": 'STRUCT("text" VARCHAR, links BIGINT)[]'},
    "domain_links": dict.fromkeys(["source_domain", "target_domain"], "VARCHAR")
    | dict.fromkeys(["links", "followed_links"], "BIGINT"),
    "pages": {
        "url": "VARCHAR",
        "fetched_at": "TIMESTAMP WITH TIME ZONE",
        "deleted": "BOOLEAN",
        "redirect_to": "VARCHAR",
        "content_hash": "VARCHAR",
        "links": LINKS_TYPE,
        "truncated": "BOOLEAN",
        "declared_canonical_url": "VARCHAR",
        "noindex": "BOOLEAN",
        "metadata": "VARCHAR",
        "last_seen_at": "TIMESTAMP WITH TIME ZONE",
        "omits_links": "BOOLEAN",
        "revision": "BIGINT",
        "deletion_reason": "VARCHAR",
        "revoked_through": "TIMESTAMP WITH TIME ZONE",
        "revoked_revision": "BIGINT",
        "revert_generation": "BIGINT",
        "fetched_at_remainder_ns": "BIGINT",
        "last_seen_at_remainder_ns": "BIGINT",
        "revoked_through_remainder_ns": "BIGINT",
        "erased_digest": "VARCHAR",
        "not_modified_revoked_before": "TIMESTAMP WITH TIME ZONE",
    },
}
# JSON Lines omits these fields where Parquet has a default.
PAGE_DEFAULTS = (
    "REPLACE (coalesce(deleted, false) AS deleted, coalesce(links, []) AS links, coalesce(truncated, false) AS truncated,"
    " coalesce(noindex, false) AS noindex, coalesce(omits_links, false) AS omits_links,"
    " coalesce(revision, 0) AS revision, coalesce(revoked_revision, 0) AS revoked_revision,"
    " coalesce(revert_generation, 0) AS revert_generation,"
    " coalesce(fetched_at_remainder_ns, 0) AS fetched_at_remainder_ns,"
    " coalesce(last_seen_at_remainder_ns, 0) AS last_seen_at_remainder_ns,"
    " coalesce(revoked_through_remainder_ns, 0) AS revoked_through_remainder_ns)"
)
EDGE_CASE_CHANGES = [
    {"url": "https://a.example/empty", "fetched_at": "1969-12-31T23:59:59.999999Z", "links": []},
    {"url": "https://a.example/moved", "fetched_at": "2020-01-01T05:30:00.123456+05:30", "redirect_to": "/empty"},
    {"url": "https://a.example/deleted", "fetched_at": "2020-01-01T00:00:00.000000999Z", "deleted": True},
    {"url": "https://a.example/large", "fetched_at": "2020-01-01T00:00:00Z", "links": [f"/{n}" for n in range(20_001)]},
    {
        "url": "https://a.example/text",
        "fetched_at": "2020-01-01T00:00:00Z",
        "content_hash": "hash 中",
        "declared_canonical_url": "/empty",
        "noindex": True,
        "omits_links": True,
        "revision": 2,
        "revoked_through": "2020-06-01T00:00:00.000001Z",
        "revoked_revision": 3,
        "revert_generation": 1,
        "last_seen_at": "2021-01-01T00:00:00Z",
        "not_modified_revoked_before": "2021-06-01T00:00:00.000001Z",
        "metadata": {"language": "中"},
        "links": [
            {"url": "/1", "anchor": '\n{"error":{"code":"internal"}}\n', "rel": ["nofollow", "ugc", "sponsored"]},
            {"url": "/2", "anchor": "😀" * 100},
            {"url": "/3", "anchor": '\0\t"\\'},
        ],
    },
]


class ParquetExportTest(unittest.TestCase):
    def test_parquet_equals_json_lines(self) -> None:
        with run_cluster() as cluster:
            with self.subTest("empty index"):
                self.assertEqual(set(self.compare_exports(cluster).values()), {0})

            synthetic_lines = subprocess.check_output([BINARY_PATH, "generate", "--seed", "4", "--changes", "10000"])
            edge_case_lines = "\n".join(map(json.dumps, EDGE_CASE_CHANGES)).encode()
            cluster.run_command("ingest", "-", stdin=synthetic_lines + edge_case_lines)
            if corpus_directory := os.environ.get("CUTWATER_CORPUS_DIR"):
                # Some of its files are damaged.
                cluster.run_command("ingest", corpus_directory, expected_exit_code=1)
            cluster.run_command("wait")
            row_counts = self.compare_exports(cluster)
            self.assertGreater(min(row_counts.values()), 0)
            del row_counts["link_features"], row_counts["domain_links"]
            self.assertEqual(row_counts, cluster.run_command("verify")["row_counts"])

    def compare_exports(self, cluster: Cluster) -> dict[str, int]:
        """Return the number of rows of each table."""
        output_directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        result = cluster.run_command("export", "--output-dir", output_directory, "--format", "parquet")
        cluster.run_command("export", "--output-dir", output_directory, "--snapshot", result["snapshot"])
        row_counts = {}
        for table, column_types in COLUMN_TYPES_BY_TABLE.items():
            parquet_path, json_path = (str(output_directory / f"{table}.{suffix}") for suffix in ("parquet", "jsonl"))
            actual = duckdb.read_parquet(parquet_path)
            self.assertEqual(dict(zip(actual.columns, map(str, actual.types))), column_types)
            expected = duckdb.read_json(json_path, columns=column_types, format="newline_delimited")
            if table == "pages":
                expected = expected.select(f"* {PAGE_DEFAULTS}")
            for difference in ("FROM actual EXCEPT ALL FROM expected", "FROM expected EXCEPT ALL FROM actual"):
                self.assertEqual(duckdb.sql(f"{difference} LIMIT 3").fetchall(), [], f"{table}: {difference}")

            metadata = duckdb.sql("SELECT key, value FROM parquet_kv_metadata(?)", params=[parquet_path]).fetchall()
            self.assertEqual(metadata, [(b"cutwater.snapshot", result["snapshot"].encode())])
            [(row_counts[table],)] = duckdb.sql("SELECT count(*) FROM actual").fetchall()
            self.assertEqual(row_counts[table], result["rows"][f"{table}.parquet"])
        return row_counts
