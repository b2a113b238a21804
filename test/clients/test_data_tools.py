"""Check the manual's precautions for files that a data tool has rewritten."""

import json
import re
import tempfile
import unittest
from pathlib import Path

import polars
from local_cluster import REPOSITORY_ROOT, run_cluster


class DataToolTest(unittest.TestCase):
    def test_polars_rewrite_keeps_late_fields(self) -> None:
        manual = (REPOSITORY_ROOT / "docs" / "reference" / "input.md").read_text()
        options = dict.fromkeys(re.findall(r"In Polars, read with `(\w+)=None`", manual))
        pages = [{"url": f"https://a.example/{index}", "fetched_at": "2020-01-01T00:00:00Z", "links": ["/target"]} for index in range(200)]
        path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "pages.jsonl"
        path.write_text("".join(json.dumps(page) + "\n" for page in [*pages, pages[0] | {"revision": 1, "noindex": True}]))
        polars.read_ndjson(path, **options).write_ndjson(path)
        with run_cluster() as cluster:
            cluster.run_command("ingest", path)
            cluster.run_command("wait")
            page = cluster.run_command("page", "https://a.example/0")
        self.assertEqual((page.get("revision"), page.get("noindex")), (1, True))
