"""Check what the Scrapy pipeline sends, and how it fails, against a site and a gateway on loopback."""

import ast
import contextlib
import gzip
import hashlib
import json
import os
import runpy
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import unittest
from collections import Counter
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest import mock

import urllib3
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from local_cluster import REPOSITORY_ROOT, run_cluster
from scrapy.settings import Settings
from test_crawlers import run_crawler

EXAMPLE_DIRECTORY = REPOSITORY_ROOT / "examples" / "scrapy"
LINK_COUNT = 100
DOCUMENT = "".join(f'<a href="/{index}">{hashlib.sha256(bytes([index])).hexdigest()}</a>' for index in range(LINK_COUNT)).encode()
# The header of a record with 256 bytes of application data, and the first of them.
PARTIAL_TLS_RECORD = b"\x17\x03\x03\x01\x00\x00"
INGEST_RESULT = {"committed": 1, "skipped": 1, "rejected": 0, "rejections": []}
SECOND_REQUESTS = {
    "/post": {"method": "POST"},
    "/head": {"method": "HEAD"},
    "/fragment": {"headers": {"X-Requested-With": "XMLHttpRequest"}},
    "/cut-length": {"meta": {"download_fail_on_dataloss": False}},
    "/cut-gzip": {},
}
REFETCH_SPIDER = f"""
import scrapy
from cutwater_pipeline import FetchedPage

class RefetchSpider(scrapy.Spider):
    name = "refetch"
    custom_settings = {{
        "ITEM_PIPELINES": {{"cutwater_pipeline.CutwaterPipeline": 900}},
        "TELNETCONSOLE_ENABLED": False,
        "REMOTE_CONTROL_ENABLED": False,
    }}

    async def start(self):
        for path, options in {SECOND_REQUESTS!r}.items():
            yield scrapy.Request(self.site_url + path, cb_kwargs={{"options": options}})

    def parse(self, response, options=None):
        yield FetchedPage.from_response(response)
        if options is not None:
            yield scrapy.Request(response.url, dont_filter=True, **options)
"""
SPIDER_WITHOUT_PIPELINE = """
import scrapy

class PlainSpider(scrapy.Spider):
    name = "site"
    custom_settings = {"TELNETCONSOLE_ENABLED": False, "REMOTE_CONTROL_ENABLED": False}

    async def start(self):
        yield scrapy.Request(self.url, callback=lambda response: None)
"""
# Stores cache entries as the pipeline did before it patched the request target.
SPIDER_WITH_INEXACT_TARGETS = SPIDER_WITHOUT_PIPELINE + """
import cutwater_pipeline

cutwater_pipeline.needs_exact_target = lambda url: False
PlainSpider.custom_settings |= {
    "ITEM_PIPELINES": {cutwater_pipeline.CutwaterPipeline: 900},
    "REQUEST_FINGERPRINTER_CLASS": cutwater_pipeline.ExactURLFingerprinter,
}
"""
# Reads the start of a body, as during a write of another crawl that ends just after the read.
RACING_STORAGE = """
from pathlib import Path
from scrapy.extensions.httpcache import FilesystemCacheStorage

class RacingStorage(FilesystemCacheStorage):
    def retrieve_response(self, spider, request):
        body_path = Path(self._get_request_path(spider, request), "response_body")
        body = body_path.read_bytes()
        body_path.write_bytes(body[:1000])
        response = super().retrieve_response(spider, request)
        body_path.write_bytes(body)
        body_path.with_name("request_body").touch()
        return response
"""
# Has no digests, since it is no subclass of a storage of Scrapy.
DELEGATING_STORAGE = """
from scrapy.extensions.httpcache import FilesystemCacheStorage

class DelegatingStorage:
    def __init__(self, settings):
        self.storage = FilesystemCacheStorage(settings)

    def __getattr__(self, name):
        return getattr(self.storage, name)
"""


class Handler(BaseHTTPRequestHandler):
    """Serves DOCUMENT at the first fetch of a path, and /v1/ingest with the statuses of server.ingest_statuses."""

    # A reset would discard a body that waits for an acknowledgement.
    disable_nagle_algorithm = True

    def send_body(self, body, headers, status=200):
        self.send_response(status)
        for name, value in ({"Content-Type": "text/html"} | headers).items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        self.server.request_counts[self.path] += 1
        if self.path == "/short":
            body = gzip.compress(b'<a href="/a"></a>', compresslevel=0)
            self.send_body(body, {"Content-Encoding": "gzip", "Content-Length": len(body)})
        elif self.path == "/order?b=&a=":
            self.send_body(b"", {"Location": "/order?a=&b="}, 301)
        elif self.path.startswith("/end-"):
            self.send_body(DOCUMENT[:1000] if self.path == "/end-reset" else DOCUMENT, {})
            self.end_connection()
        elif self.path.startswith("/cache-"):
            headers = {"Content-Length": len(DOCUMENT)} if self.path == "/cache-length" else {}
            is_compressed = self.path == "/cache-gzip"
            self.send_body(gzip.compress(DOCUMENT) if is_compressed else DOCUMENT, {"Content-Encoding": "gzip"} if is_compressed else headers)
        elif self.path == "/revalidated" and "If-None-Match" in self.headers:
            self.send_body(b"", {"Content-Type": "text/plain", "Content-Encoding": "identity"}, 304)
        elif self.server.request_counts[self.path] == 1:
            self.send_body(gzip.compress(DOCUMENT), {"Content-Encoding": "gzip", "ETag": '"1"'})
        elif self.path == "/unavailable":
            self.send_body(gzip.compress(b"Service unavailable"), {"Content-Encoding": "gzip"}, 503)
        elif self.path == "/cut-gzip":
            self.send_body(gzip.compress(DOCUMENT)[:1000], {"Content-Encoding": "gzip"})
        else:
            self.send_body(DOCUMENT[:1000], {"Content-Length": len(DOCUMENT)} if self.path == "/cut-length" else {})

    def end_connection(self):
        """A TLS connection gets a close_notify only for a path that starts with /end-alert."""
        if self.path.endswith("-reset"):
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        if self.path.startswith("/end-alert") and isinstance(self.connection, ssl.SSLSocket):
            # Close without a wait for the client's alert.
            self.connection.setblocking(False)
            with contextlib.suppress(OSError):
                self.connection.unwrap()
        if self.path.startswith("/end-record-"):
            os.write(self.connection.fileno(), PARTIAL_TLS_RECORD[: int(self.path.removeprefix("/end-record-"))])
        if self.path.endswith("-reset"):
            os.close(self.connection.detach())

    def do_HEAD(self):
        self.send_body(b"", {})

    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status = self.server.ingest_statuses.pop(0) if self.server.ingest_statuses else 200
        self.send_body(json.dumps(self.server.ingest_result).encode(), {"Content-Type": "application/json", "Retry-After": 1}, status)

    def log_message(self, *arguments):
        pass


class PipelineTest(unittest.TestCase):
    def setUp(self):
        self.server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        self.server.request_counts, self.server.ingest_statuses = Counter(), []
        self.server.ingest_result = INGEST_RESULT
        threading.Thread(target=self.server.serve_forever).start()
        self.addCleanup(self.server.shutdown)
        self.site_url = f"http://127.0.0.1:{self.server.server_port}"
        self.work_directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_spider(self, spider_path, endpoint, arguments, expected_exit_code):
        command = [sys.executable, "-m", "scrapy", "runspider", spider_path, "-s", f"CUTWATER_ENDPOINT={endpoint}", *arguments]
        run_crawler(command, self.work_directory, (expected_exit_code,), PYTHONPATH=f"{EXAMPLE_DIRECTORY}{os.pathsep}{self.work_directory}")

    def post_in_virtual_time(self):
        """Return the result or error of one record, and the seconds that it has waited."""
        pipeline_class = runpy.run_path(str(EXAMPLE_DIRECTORY / "cutwater_pipeline.py"))["CutwaterPipeline"]
        pipeline = pipeline_class(mock.Mock(settings=Settings({"CUTWATER_ENDPOINT": self.site_url})))
        delays = []
        with mock.patch("time.sleep", delays.append), mock.patch("time.monotonic", lambda: sum(delays)):
            try:
                return pipeline.post_record(b"record"), sum(delays)
            except urllib3.exceptions.HTTPError as error:
                return error, sum(delays)

    def test_only_complete_answer_to_get_replaces_page(self):
        cluster = self.enterContext(run_cluster())
        spider_path = self.work_directory / "spider.py"
        spider_path.write_text(REFETCH_SPIDER)
        self.run_spider(spider_path, cluster.endpoint, ["-a", f"site_url={self.site_url}"], 0)
        self.assertEqual(self.server.request_counts["/cut-gzip"], 2)
        cluster.run_command("wait")
        link_counts = {path: cluster.run_command("page", self.site_url + path).get("link_count") for path in SECOND_REQUESTS}
        self.assertEqual(link_counts, dict.fromkeys(SECOND_REQUESTS, LINK_COUNT))

    def test_cached_response_replaces_no_page(self):
        cluster = self.enterContext(run_cluster())
        url = self.site_url + "/unavailable"
        (self.work_directory / "urls.txt").write_text(url)
        arguments = ["-a", "url_file=urls.txt", "-s", "ROBOTSTXT_OBEY=False", "-s", "HTTPCACHE_ENABLED=True"]
        arguments += ["-s", f"HTTPCACHE_DIR={self.work_directory}/cache"]
        versions = []
        # The second crawl gets a 503 and falls back to the cache, and the third downloads nothing.
        for policy in ("RFC2616Policy", "RFC2616Policy", "DummyPolicy"):
            policy_arguments = ["-s", f"HTTPCACHE_POLICY=scrapy.extensions.httpcache.{policy}"]
            self.run_spider(EXAMPLE_DIRECTORY / "site_spider.py", cluster.endpoint, arguments + policy_arguments, 0)
            cluster.run_command("wait")
            page = cluster.run_command("page", url)
            versions.append((page["link_count"], page["fetched_at"]))
        self.assertEqual(self.server.request_counts["/unavailable"], 2)
        self.assertEqual(versions, [(LINK_COUNT, versions[0][1])] * 3)

    def crawl_with_cache(self, path: str, endpoint: str, policy: str, *extra_arguments: str) -> None:
        (self.work_directory / "urls.txt").write_text(self.site_url + path)
        arguments = ["-a", "url_file=urls.txt", "-s", "ROBOTSTXT_OBEY=False", "-s", "HTTPCACHE_ENABLED=True", "-s", "DEPTH_LIMIT=-1"]
        arguments += ["-s", f"HTTPCACHE_DIR={self.work_directory}/cache", "-s", f"HTTPCACHE_POLICY=scrapy.extensions.httpcache.{policy}"]
        self.run_spider(EXAMPLE_DIRECTORY / "site_spider.py", endpoint, [*arguments, *extra_arguments], 0)

    def fill_cache_entry(self, path: str, has_digest: bool) -> Path:
        """Return the directory of the entry. Without a digest, it is that of a crawl without the pipeline."""
        self.crawl_with_cache(path, self.site_url, "DummyPolicy")
        (meta_path,) = (found for found in self.work_directory.glob("cache/**/meta") if path in found.read_text())
        if not has_digest:
            meta_path.with_name("cutwater_digest").unlink(missing_ok=True)
        return meta_path.parent

    def test_cached_response_is_committed_as_downloaded(self) -> None:
        cluster = self.enterContext(run_cluster())
        for path, policy, request_count, link_count in (("/short", "DummyPolicy", 1, 1), ("/revalidated", "RFC2616Policy", 2, LINK_COUNT)):
            with self.subTest(path):
                # The first crawl fills the cache, and its records do not reach the cluster.
                self.crawl_with_cache(path, self.site_url, policy)
                self.crawl_with_cache(path, cluster.endpoint, policy)
                cluster.run_command("wait")
                self.assertEqual(self.server.request_counts[path], request_count)
                self.assertEqual(cluster.run_command("page", self.site_url + path).get("link_count"), link_count)

    def test_cut_cache_entry_replaces_no_page(self) -> None:
        cluster = self.enterContext(run_cluster())
        # Scrapy writes request_body last. Another writer that finishes does so even if the body is cut.
        for path, damage_last_file in (
            ("/cache-length", Path.touch),
            ("/cache-first-write", Path.unlink),
            ("/cache-overwrite", lambda last_path: os.utime(last_path, (0, 0))),
            ("/cache-gzip", Path.touch),
            ("/cache-two-writers", Path.touch),
        ):
            with self.subTest(path):
                entry_directory = self.fill_cache_entry(path, has_digest=False)
                os.truncate(entry_directory / "response_body", 1000)
                damage_last_file(entry_directory / "request_body")
                self.crawl_with_cache(path, cluster.endpoint, "DummyPolicy")
                cluster.run_command("wait")
                self.assertEqual(cluster.run_command("page", self.site_url + path).get("link_count"), LINK_COUNT)

    def test_entry_that_another_crawl_writes_replaces_no_page(self) -> None:
        cluster = self.enterContext(run_cluster())
        (self.work_directory / "racing_storage.py").write_text(RACING_STORAGE)
        # last_file_age is that of request_body in seconds, relative to a body that stays cut. None means RacingStorage.
        for path, has_digest, last_file_age in (
            ("/cache-two-writers", True, -1),
            ("/cache-quick-overwrite", False, 0.5),
            ("/cache-write-during-read", True, None),
        ):
            with self.subTest(path):
                entry_directory, arguments = self.fill_cache_entry(path, has_digest), []
                if last_file_age is None:
                    arguments = ["-s", "HTTPCACHE_STORAGE=racing_storage.RacingStorage"]
                else:
                    os.truncate(entry_directory / "response_body", 1000)
                    write_time = ast.literal_eval((entry_directory / "meta").read_text())["timestamp"]
                    os.utime(entry_directory / "response_body", (write_time, write_time))
                    os.utime(entry_directory / "request_body", (write_time, write_time - last_file_age))
                self.crawl_with_cache(path, cluster.endpoint, "DummyPolicy", *arguments)
                cluster.run_command("wait")
                self.assertEqual(cluster.run_command("page", self.site_url + path).get("link_count"), LINK_COUNT)

    def test_only_entry_with_digest_is_cache_hit(self) -> None:
        (self.work_directory / "plain_spider.py").write_text(SPIDER_WITHOUT_PIPELINE)
        for storage in ("FilesystemCacheStorage", "DbmCacheStorage"):
            with self.subTest(storage):
                path, request_counts = f"/cache-{storage}", []
                arguments = ["-s", f"HTTPCACHE_STORAGE=scrapy.extensions.httpcache.{storage}"]
                cache_arguments = ["-s", "HTTPCACHE_ENABLED=True", "-s", f"HTTPCACHE_DIR={self.work_directory}/cache"]
                self.run_spider("plain_spider.py", self.site_url, ["-a", f"url={self.site_url}{path}", *cache_arguments, *arguments], 0)
                for _ in range(2):
                    self.crawl_with_cache(path, self.site_url, "DummyPolicy", *arguments)
                    request_counts.append(self.server.request_counts[path])
                self.assertEqual(request_counts, [2, 2])

    def test_entry_with_timestamp_of_unfinished_write_is_cache_miss(self) -> None:
        os.utime(self.fill_cache_entry("/cache-timestamp", has_digest=True) / "request_body", (0, 0))
        self.crawl_with_cache("/cache-timestamp", self.site_url, "DummyPolicy")
        self.assertEqual(self.server.request_counts["/cache-timestamp"], 2)

    def test_entry_of_another_url_is_cache_miss(self) -> None:
        # Scrapy's default key of the redirect is the exact key of its target.
        default_fingerprinter = "REQUEST_FINGERPRINTER_CLASS=scrapy.utils.request.RequestFingerprinter"
        self.crawl_with_cache("/order?b=&a=", self.site_url, "DummyPolicy", "-s", default_fingerprinter)
        for _ in range(2):
            self.crawl_with_cache("/order?a=&b=#fragment", self.site_url, "DummyPolicy")
        self.assertEqual(self.server.request_counts, {"/order?b=&a=": 1, "/order?a=&b=": 1})

    def install_delegating_storage(self) -> list[str]:
        """Return the arguments that select it."""
        (self.work_directory / "delegating_storage.py").write_text(DELEGATING_STORAGE)
        return ["-s", "HTTPCACHE_STORAGE=delegating_storage.DelegatingStorage"]

    def test_truncated_entry_of_custom_storage_is_cache_miss(self) -> None:
        arguments = self.install_delegating_storage()
        body_path = self.fill_cache_entry("/cache-length", has_digest=False) / "response_body"
        for body_length, expected_count in ((len(DOCUMENT), 1), (1000, 2)):
            os.truncate(body_path, body_length)
            self.crawl_with_cache("/cache-length", self.site_url, "DummyPolicy", *arguments)
            self.assertEqual(self.server.request_counts["/cache-length"], expected_count)

    def test_entry_of_script_request_is_cache_miss_for_page_request(self) -> None:
        script_arguments = ["-s", 'DEFAULT_REQUEST_HEADERS={"X-Requested-With": "XMLHttpRequest"}']
        default_fingerprinter = ["-s", "REQUEST_FINGERPRINTER_CLASS=scrapy.utils.request.RequestFingerprinter"]
        for path, arguments in (("/cache-exact", []), ("/cache-default", default_fingerprinter + self.install_delegating_storage())):
            with self.subTest(path):
                for header_arguments, expected_count in ((script_arguments, 1), (script_arguments, 1), ([], 2)):
                    self.crawl_with_cache(path, self.site_url, "DummyPolicy", *arguments, *header_arguments)
                    self.assertEqual(self.server.request_counts[path], expected_count)

    def test_unmarked_entry_of_custom_storage_is_cache_miss(self) -> None:
        arguments = self.install_delegating_storage()
        (self.work_directory / "plain_spider.py").write_text(SPIDER_WITHOUT_PIPELINE)
        plain_arguments = ["-a", f"url={self.site_url}/cache-custom", "-s", 'DEFAULT_REQUEST_HEADERS={"X-Requested-With": "XMLHttpRequest"}']
        plain_arguments += ["-s", "HTTPCACHE_ENABLED=True", "-s", f"HTTPCACHE_DIR={self.work_directory}/cache"]
        self.run_spider(self.work_directory / "plain_spider.py", self.site_url, arguments + plain_arguments, 0)
        self.assertEqual(self.server.request_counts["/cache-custom"], 1)
        arguments += ["-s", "REQUEST_FINGERPRINTER_CLASS=scrapy.utils.request.RequestFingerprinter"]
        for _ in range(2):
            self.crawl_with_cache("/cache-custom", self.site_url, "DummyPolicy", *arguments)
            self.assertEqual(self.server.request_counts["/cache-custom"], 2)

    def run_site_spider(self, path: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        (self.work_directory / "urls.txt").write_text(self.site_url + path)
        command = [sys.executable, "-B", "-m", "scrapy", "runspider", EXAMPLE_DIRECTORY / "site_spider.py", "-a", "url_file=urls.txt"]
        command += ["-s", f"CUTWATER_ENDPOINT={self.site_url}", "-s", "ROBOTSTXT_OBEY=False", "-s", "DEPTH_LIMIT=-1", *arguments]
        return subprocess.run(command, cwd=self.work_directory, capture_output=True, text=True, timeout=120, check=False)

    def test_download_handler_that_hides_resets_is_refused(self) -> None:
        result = self.run_site_spider("/end-reset", "-s", "TWISTED_REACTOR_ENABLED=False")
        self.assertEqual((result.returncode, self.server.request_counts), (1, {}), result.stderr)
        self.assertIn("set TWISTED_REACTOR_ENABLED=True", result.stderr)

    def test_cache_entry_from_inexact_request_is_miss(self) -> None:
        spider_path = self.work_directory / "plain_spider.py"
        spider_path.write_text(SPIDER_WITH_INEXACT_TARGETS)
        arguments = ["-s", "HTTPCACHE_ENABLED=True", "-s", f"HTTPCACHE_DIR={self.work_directory / 'cache'}"]
        self.run_spider(spider_path, self.site_url, ["-a", f"url={self.site_url}/m;", *arguments], 0)
        self.assertEqual(self.server.request_counts, {"/m": 1})
        for _ in range(2):
            self.run_site_spider("/m;", *arguments)
            self.assertEqual(self.server.request_counts, {"/m": 1, "/m;": 1})

    def start_tls_site(self) -> str:
        certificate_path = self.work_directory / "site.pem"
        key, name, now = Ed25519PrivateKey.generate(), x509.Name.from_rfc4514_string("CN=localhost"), datetime.now(UTC)
        builder = x509.CertificateBuilder().subject_name(name).issuer_name(name).public_key(key.public_key()).serial_number(1)
        certificate = builder.not_valid_before(now).not_valid_after(now).sign(key, None)
        certificate_path.write_bytes(certificate.public_bytes(Encoding.PEM) + key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificate_path)
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        server.socket, server.request_counts = context.wrap_socket(server.socket, server_side=True), Counter()
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return f"https://127.0.0.1:{server.server_port}"

    def crawl_link_counts(self, urls: list[str], *extra_arguments: str) -> list[int | None]:
        """Return None for a URL that is no live page."""
        cluster = self.enterContext(run_cluster())
        (self.work_directory / "urls.txt").write_text("\n".join(urls))
        arguments = ["-a", "url_file=urls.txt", "-s", "ROBOTSTXT_OBEY=False", "-s", "DEPTH_LIMIT=-1", *extra_arguments]
        self.run_spider(EXAMPLE_DIRECTORY / "site_spider.py", cluster.endpoint, arguments, 0)
        cluster.run_command("wait")
        pages = [cluster.run_command("page", url) for url in urls]
        return [page["link_count"] if page["state"] == "live" else None for page in pages]

    def test_body_without_length_needs_orderly_close(self) -> None:
        urls = [site_url + path for site_url in (self.site_url, self.start_tls_site()) for path in ("/end-reset", "/end-fin", "/end-alert")]
        link_counts = self.crawl_link_counts(urls, "-s", "DOWNLOAD_VERIFY_CERTIFICATES=False")
        self.assertEqual(link_counts, [None, LINK_COUNT, LINK_COUNT] * 2)

    def test_tls_body_without_length_needs_record_boundary_or_close_notify(self) -> None:
        site_url = self.start_tls_site()
        expected_counts = {"/end-record-0": LINK_COUNT, "/end-alert-reset": LINK_COUNT} | {f"/end-record-{size}": None for size in (1, 5, 6)}
        link_counts = self.crawl_link_counts([site_url + path for path in expected_counts], "-s", "DOWNLOAD_VERIFY_CERTIFICATES=False")
        self.assertEqual(dict(zip(expected_counts, link_counts, strict=True)), expected_counts)

    def test_spider_fetches_each_url_that_index_distinguishes(self) -> None:
        paths = ["/p?a=1&b=2", "/p?b=2&a=1", "/p?a", "/p?a=", "/p?a=x+y", "/p?a=x%20y"]
        urls = [self.site_url + path for path in [*paths, paths[0] + "#fragment"]]
        self.assertEqual(self.crawl_link_counts(urls), [LINK_COUNT] * len(urls))
        self.assertEqual(self.server.request_counts, Counter(paths))

    def test_url_with_empty_component_is_indexed(self) -> None:
        paths = ["/a", "/a;", "/a?", "/a;?", "/b;?c", "/d;e", "/f;g;", "/h;/i", "/j?k;", "/l??", "/?"]
        urls = [self.site_url + path for path in [*paths, "/m?#fragment"]]
        self.assertEqual(self.crawl_link_counts(urls), [LINK_COUNT] * len(urls))
        self.assertEqual(self.server.request_counts, Counter([*paths, "/m?"]))

    def test_json_of_another_service_fails_spider(self) -> None:
        self.server.ingest_result = {"status": "ok"}
        (self.work_directory / "urls.txt").write_text(self.site_url + "/short")
        self.run_spider(EXAMPLE_DIRECTORY / "site_spider.py", self.site_url, ["-a", "url_file=urls.txt", "-s", "ROBOTSTXT_OBEY=False"], 1)

    def test_refusal_fails_spider_that_is_already_closing(self):
        self.server.ingest_statuses = [403] * (LINK_COUNT + 1)
        (self.work_directory / "urls.txt").write_text(self.site_url + "/")
        arguments = ["-a", "url_file=urls.txt", "-s", "CLOSESPIDER_PAGECOUNT=1", "-s", "ROBOTSTXT_OBEY=False"]
        self.run_spider(EXAMPLE_DIRECTORY / "site_spider.py", self.site_url, arguments, 1)

    def test_errors_of_gateway_and_proxy_are_retried(self):
        self.server.ingest_statuses = [408, 429, 502, 503, 504]
        result, _ = self.post_in_virtual_time()
        self.assertEqual((result, self.server.ingest_statuses), (INGEST_RESULT, []))

    def test_retries_last_five_minutes_despite_retry_after(self):
        self.server.ingest_statuses = [503] * 1000
        error, elapsed_seconds = self.post_in_virtual_time()
        self.assertIn("503", str(error))
        self.assertAlmostEqual(elapsed_seconds, 300, delta=10)

    def test_records_of_one_url_and_date_are_paired_by_id(self) -> None:
        cluster = self.enterContext(run_cluster())
        pipeline = runpy.run_path(str(EXAMPLE_DIRECTORY / "cutwater_pipeline.py"))
        block, fetched_at = b"HTTP/1.1 200 \r\nContent-Type: text/html\r\n\r\n" + DOCUMENT, datetime(2026, 1, 1, tzinfo=UTC)
        pages = [pipeline["FetchedPage"](self.site_url, fetched_at, block, method + b" / HTTP/1.1\r\n\r\n") for method in (b"POST", b"GET")]
        warc_path = self.work_directory / "crawl.warc"
        warc_path.write_bytes(b"".join(map(pipeline["format_warc_record"], pages)))
        self.assertEqual(cluster.run_command("ingest", warc_path)["skipped_by_reason"], {"request": 2, "non_get": 1})
