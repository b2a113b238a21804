"""Crawl a local site with wget and with Scrapy, change the site, crawl again, and check the views."""

import gzip
import json
import os
import runpy
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from unittest import mock

from local_cluster import COMMAND_TIMEOUT_SECONDS, REPOSITORY_ROOT, Cluster, run_cluster

# The site links to this URL. Neither crawler leaves the host of the site.
EXTERNAL_URL = "https://partner.example/"
WGET_SERVER_ERROR_EXIT_CODE = 8
# The crawlers reach the site directly, whatever proxy the environment names.
CRAWLER_ENVIRONMENT = os.environ | {"no_proxy": "127.0.0.1", "PYTHONDONTWRITEBYTECODE": "1"}


@dataclass
class Resource:
    body: str = ""
    status: int = 200
    charset: str = "utf-8"
    headers: dict[str, str] = field(default_factory=dict)


ARTICLE = Resource('<h1>Tides</h1><a href="/">Home</a>', headers={"Content-Encoding": "gzip"})
FIRST_SITE = {
    "/": Resource(
        '<a href="news">News</a> <a href="/article#top">Tides</a> <a href="/print">Print</a> <a href="/old">Old</a>'
        f'<a href="/forum">Forum</a> <a href="/notes.txt">Notes</a> <a href="{EXTERNAL_URL}" rel="sponsored">Partner</a>'
    ),
    "/news": Resource('<a href="/article">Marées</a>', charset="iso-8859-1", headers={"Transfer-Encoding": "chunked"}),
    "/article": ARTICLE,
    "/print": ARTICLE,
    "/old": Resource('<a href="/news">Moved</a>', status=301, headers={"Location": "/forum"}),
    "/forum": Resource(f'<a href="{EXTERNAL_URL}" rel="ugc">Spam</a>', headers={"X-Robots-Tag": "nofollow"}),
    "/notes.txt": Resource('<a href="/">Not HTML</a>', headers={"Content-Type": "text/plain"}),
}
# /print is deleted and no longer linked, /news redirects, /forum fails, and /old is live again.
SECOND_SITE = {
    "/": Resource('<a href="/article" rel="nofollow">Spring tides</a> <a href="/new">New</a>'),
    "/news": Resource(status=302, headers={"Location": "/new"}),
    "/new": Resource('<a href="/article">Latest</a>'),
    "/article": ARTICLE,
    "/old": Resource('<a href="/new">Back</a>'),
    "/forum": Resource("Try again later", status=503),
}
# Each link is (source, target, anchor, rel), and each cluster is (canonical URL, size).
FIRST_VIEWS = {
    "pages": dict.fromkeys(["/", "/news", "/article", "/print", "/forum"], "live") | {"/old": "/forum", "/notes.txt": "deleted"},
    "inlinks": {
        ("/", "/news", "News", ""),
        ("/", "/article", "Tides", ""),
        ("/", "/print", "Print", ""),
        ("/", "/old", "Old", ""),
        ("/", "/forum", "Forum", ""),
        ("/", "/notes.txt", "Notes", ""),
        ("/", EXTERNAL_URL, "Partner", "sponsored"),
        ("/news", "/article", "Marées", ""),
        ("/article", "/", "Home", ""),
        ("/print", "/", "Home", ""),
        ("/forum", EXTERNAL_URL, "Spam", "nofollow ugc"),
    },
    "inlink_counts": {"/": 2, "/article": 2, EXTERNAL_URL: 2, "/news": 1, "/print": 1, "/old": 1, "/forum": 1, "/notes.txt": 1},
    "clusters": {("/", 1), ("/news", 1), ("/print", 2), ("/forum", 1)},
    "domains": {("127.0.0.1", 5, 11, 9, 0, 0), ("partner.example", 0, 0, 2, 2, 1)},
}
SECOND_VIEWS = {
    "pages": FIRST_VIEWS["pages"] | {"/news": "/new", "/new": "live", "/print": "deleted", "/old": "live"},
    "inlinks": {
        ("/", "/article", "Spring tides", "nofollow"),
        ("/", "/new", "New", ""),
        ("/new", "/article", "Latest", ""),
        ("/article", "/", "Home", ""),
        ("/old", "/new", "Back", ""),
        ("/forum", EXTERNAL_URL, "Spam", "nofollow ugc"),
    },
    "inlink_counts": {"/": 1, "/article": 2, "/new": 2, EXTERNAL_URL: 1},
    "clusters": {("/", 1), ("/new", 1), ("/article", 1), ("/old", 1), ("/forum", 1)},
    "domains": {("127.0.0.1", 5, 6, 5, 0, 0), ("partner.example", 0, 0, 1, 1, 1)},
}


class SiteHandler(BaseHTTPRequestHandler):
    """Serves the dictionary server.resources."""

    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        resource = self.server.resources.get(self.path, Resource('<a href="/">Not found</a>', status=404))
        headers = {"Content-Type": f"text/html; charset={resource.charset}"} | resource.headers
        body = resource.body.encode(resource.charset)
        if "Content-Encoding" in headers:
            body = gzip.compress(body)
        if "Transfer-Encoding" in headers:
            body = b"".join(b"%x\r\n%s\r\n" % (len(chunk), chunk) for chunk in (body[:9], body[9:], b""))
        else:
            headers["Content-Length"] = str(len(body))
        self.send_response(resource.status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments: Any) -> None:
        pass


def run_crawler(command: list[str | Path], work_directory: Path, exit_codes: tuple[int, ...], **variables: str) -> None:
    environment = CRAWLER_ENVIRONMENT | variables
    process = subprocess.run(
        command, cwd=work_directory, env=environment, capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS, check=False
    )
    if process.returncode not in exit_codes:
        raise AssertionError(f"{command} exited with {process.returncode}: {process.stderr.decode()}")


def crawl_with_wget(cluster: Cluster, url_file: Path) -> None:
    """The second crawl is deduplicated against the first, so it has revisit records."""
    directory = url_file.parent
    is_recrawl = (directory / "first.cdx").exists()
    warc_options = ["--warc-file=second", "--warc-dedup=first.cdx"] if is_recrawl else ["--warc-file=first", "--warc-cdx"]
    command = ["wget", "--recursive", "--level=inf", "--delete-after", "--no-directories", *warc_options, "--input-file", url_file]
    run_crawler(command, directory, (0, WGET_SERVER_ERROR_EXIT_CODE))
    assert not is_recrawl or b"WARC-Type: revisit" in gzip.decompress((directory / "second.warc.gz").read_bytes())
    summary = cluster.run_command("ingest", *directory.glob("*.warc.gz"))
    assert "revisit_unresolved" not in summary["skipped_by_reason"], summary
    # wget dates its records in whole seconds, and the next crawl must be dated later.
    time.sleep(1 - time.time() % 1)


def crawl_with_scrapy(cluster: Cluster, url_file: Path) -> None:
    spider_path = REPOSITORY_ROOT / "examples" / "scrapy" / "site_spider.py"
    arguments = ["runspider", spider_path, "-a", f"url_file={url_file}", "-s", f"CUTWATER_ENDPOINT={cluster.endpoint}"]
    run_crawler([sys.executable, "-m", "scrapy", *arguments], url_file.parent, (0,), **cluster.get_credential_variables("write"))


def read_views(cluster: Cluster, output_directory: Path, site_url: str) -> dict[str, Any]:
    """Export the views, with the URLs of the site as paths."""
    cluster.run_command("wait")
    cluster.run_command("export", "--output-dir", output_directory)

    def read_rows(table: str) -> list[dict[str, Any]]:
        return list(map(json.loads, (output_directory / f"{table}.jsonl").read_text().replace(site_url, "").splitlines()))

    return {
        # wget records the 404 of robots.txt, and Scrapy does not.
        "pages": {
            page["url"]: "live" if "links" in page else page.get("redirect_to", "deleted")
            for page in read_rows("pages")
            if page["url"] != "/robots.txt"
        },
        "inlinks": {(row["source"], row["target"], row["anchor"], " ".join(row["rel"])) for row in read_rows("inlinks")},
        "inlink_counts": {row["target"]: row["count"] for row in read_rows("inlink_counts")},
        "clusters": {(row["canonical_url"], row["size"]) for row in read_rows("clusters")},
        "domains": {tuple(row.values()) for row in read_rows("domains")},
    }


class CrawlerTest(unittest.TestCase):
    maxDiff = None

    def test_views_follow_wget(self) -> None:
        self.check_recrawl(crawl_with_wget)

    def test_views_follow_scrapy(self) -> None:
        self.check_recrawl(crawl_with_scrapy)

    def test_views_follow_scrapy_with_tls(self) -> None:
        self.check_recrawl(crawl_with_scrapy, "--tls")

    def test_scrapy_sends_no_token_in_clear_text(self) -> None:
        build_headers = runpy.run_path(str(REPOSITORY_ROOT / "examples" / "scrapy" / "cutwater_pipeline.py"))["build_headers"]
        self.enterContext(mock.patch.dict(os.environ, CUTWATER_TOKEN="secret\n"))
        for endpoint in ("https://gateway.invalid", "http://localhost:7400", "http://[::1]:7400"):
            self.assertEqual(build_headers(endpoint), {"Authorization": "Bearer secret"})
        for endpoint in ("http://gateway.invalid", "gateway.invalid:7400", "http://127.0.0.1.invalid"):
            self.assertRaisesRegex(ValueError, "clear text", build_headers, endpoint)

    def test_scrapy_fails_if_pages_cannot_be_committed(self) -> None:
        # The site answers a POST with 501.
        server = self.start_site()
        url_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "urls.txt"
        url_file.write_text(f"http://127.0.0.1:{server.server_port}/")
        with self.assertRaisesRegex(AssertionError, r"(?s)exited with 1.*HTTP 501.*cutwater_failed"):
            crawl_with_scrapy(Cluster(url_file.read_text()), url_file)

    def start_site(self) -> ThreadingHTTPServer:
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), SiteHandler))
        server.resources = FIRST_SITE
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return server

    def check_recrawl(self, crawl: Callable[[Cluster, Path], None], *cluster_flags: str) -> None:
        cluster = self.enterContext(run_cluster(*cluster_flags))
        work_directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        server = self.start_site()
        site_url, url_file = f"http://127.0.0.1:{server.server_port}", work_directory / "urls.txt"

        start_paths = ["/"]
        for server.resources, expected_views in ((FIRST_SITE, FIRST_VIEWS), (SECOND_SITE, SECOND_VIEWS)):
            url_file.write_text("".join(f"{site_url}{path}\n" for path in start_paths))
            crawl(cluster, url_file)
            views = read_views(cluster, work_directory / "views", site_url)
            self.assertEqual(views, expected_views)
            self.assertTrue(cluster.run_command("verify")["ok"])
            # A recrawl starts from all known pages, since a deleted one may no longer be linked.
            start_paths = list(views["pages"])
