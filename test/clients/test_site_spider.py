"""Check which URLs the example spider requests, against a site and a gateway on loopback."""

import contextlib
import functools
import os
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from local_cluster import REPOSITORY_ROOT, run_cluster

SPIDER_PATH = REPOSITORY_ROOT / "examples" / "scrapy" / "site_spider.py"
LONG_PATH = "/" + "a" * 2500
IMAGE_BYTES = 8 << 20
# Has only the methods that Scrapy documents, and so sets no cache_timestamp.
MINIMAL_STORAGE = """
import shelve
from scrapy.utils.response import response_from_dict

class MinimalStorage:
    def __init__(self, settings):
        self.path = settings["HTTPCACHE_DIR"] + "/entries"

    def open_spider(self, spider):
        self.entries = shelve.open(self.path)

    def close_spider(self, spider):
        self.entries.close()

    def store_response(self, spider, request, response):
        self.entries[request.url] = response.to_dict()

    def retrieve_response(self, spider, request):
        return response_from_dict(self.entries[request.url]) if request.url in self.entries else None
"""
FAILING_SCHEDULERS = """
import errno
from scrapy.core.scheduler import Scheduler

class FailingClose(Scheduler):
    def close(self, reason):
        raise OSError(errno.ENOSPC, "No space left on device")

class FailingEnqueue(Scheduler):
    def enqueue_request(self, request):
        if request.url.endswith("/linked"):
            raise OSError(errno.ENOSPC, "No space left on device")
        return super().enqueue_request(request)
"""
# Makes each linked request unserializable, and optionally pauses the job once one is scheduled.
UNSERIALIZABLE_EXTENSION = """
import asyncio
from scrapy import signals

class UnserializableRequests:
    @classmethod
    def from_crawler(cls, crawler):
        extension = cls()
        extension.crawler = crawler
        crawler.signals.connect(extension.add_lambda, signals.request_scheduled)
        return extension

    def add_lambda(self, request):
        if request.url.endswith("/linked"):
            request.meta["function"] = lambda: None
            if self.crawler.settings.getbool("PAUSES_JOB"):
                self.crawler.engine.pause()
                self.closing_task = asyncio.create_task(self.crawler.engine.close_spider_async(reason="shutdown"))
"""


def limit_file_size(max_file_bytes: int) -> dict[str, object]:
    """Return the options of a process whose writes fail past max_file_bytes of a file, as on a full disk."""
    return {"preexec_fn": functools.partial(resource.setrlimit, resource.RLIMIT_FSIZE, (max_file_bytes, max_file_bytes))}


def format_links(*references):
    return "".join(f'<a href="{reference}">link</a>' for reference in references).encode()


class SiteHandler(BaseHTTPRequestHandler):
    """Serves the status, headers and body of server.responses, and an empty page at any other path."""

    def do_GET(self):
        self.server.requested_paths.append(self.path)
        if self.path == "/pending":
            self.server.has_pending_request.set()
            self.rfile.read(1)  # Until the client closes the connection.
            return
        status, headers, body = self.server.responses.get(self.path, (200, {}, b"<p>text"))
        self.send_response(status)
        for name, value in ({"Content-Type": "text/html", "Content-Length": len(body)} | headers).items():
            self.send_header(name, str(value))
        self.end_headers()
        with contextlib.suppress(ConnectionError):
            self.wfile.write(body)

    def log_message(self, *arguments):
        pass


class SiteSpiderTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = cls.enterClassContext(run_cluster())

    def setUp(self):
        self.server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), SiteHandler))
        self.server.responses, self.server.requested_paths = {}, []
        self.server.has_pending_request = threading.Event()
        self.work_directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        threading.Thread(target=self.server.serve_forever).start()
        self.addCleanup(self.server.shutdown)
        self.site_url = f"http://localhost:{self.server.server_port}"

    def start_spider(self, url_file_text, *arguments, **process_options):
        (self.work_directory / "urls.txt").write_bytes(url_file_text.encode())
        command = [sys.executable, "-B", "-m", "scrapy", "runspider", SPIDER_PATH, "-a", "url_file=urls.txt"]
        command += ["-s", f"CUTWATER_ENDPOINT={self.cluster.endpoint}", "-s", "ROBOTSTXT_OBEY=False", *arguments]
        environment = os.environ | {"PYTHONPATH": str(self.work_directory)}
        process = subprocess.Popen(command, cwd=self.work_directory, env=environment, stderr=subprocess.PIPE, text=True, **process_options)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def run_spider(self, url_file_text, *arguments, expected_exit_code=0, **process_options):
        """Return the log of the spider."""
        process = self.start_spider(url_file_text, *arguments, **process_options)
        _, log = process.communicate(timeout=120)
        self.assertEqual(process.returncode, expected_exit_code, log)
        return log

    def assert_page_states(self, expected_state_by_path):
        self.cluster.run_command("wait")
        state_by_path = {path: self.cluster.run_command("page", self.site_url + path)["state"] for path in expected_state_by_path}
        self.assertEqual(state_by_path, expected_state_by_path)

    def assert_live_pages(self, *paths):
        self.assert_page_states(dict.fromkeys(paths, "live"))

    def test_refresh_target_is_crawled(self):
        self.server.responses = {
            "/": (200, {}, b'<meta http-equiv="refresh" content="0; url=/header">'),
            "/header": (200, {"Refresh": "0; URL='/quoted'"}, b""),
            "/quoted": (200, {"Refresh": "0,/last"}, b""),
        }
        self.run_spider(self.site_url)
        self.assert_live_pages("/last")

    def test_header_target_keeps_its_bytes(self):
        self.server.responses = {
            "/": (301, {"Location": "/café".encode().decode("latin-1")}, b""),
            "/caf%C3%A9": (200, {"Refresh": "0; url=/caf\xe9"}, b""),
        }
        self.run_spider(self.site_url)
        self.assertEqual(self.server.requested_paths, ["/", "/caf%C3%A9", "/caf%E9"])

    def test_long_url_is_crawled(self):
        self.run_spider(self.site_url + LONG_PATH)
        self.assert_live_pages(LONG_PATH)

    def test_link_past_url_limit_of_index_is_not_crawled(self):
        path_at_limit = "/".ljust(4096 - len(self.site_url), "a")
        self.server.responses = {"/": (200, {}, format_links(path_at_limit, path_at_limit + "a"))}
        self.run_spider(self.site_url)
        self.assertEqual(self.server.requested_paths, ["/", path_at_limit])

    def test_header_target_is_resolved_without_base_element(self):
        body = b'<base href="/assets/">'
        self.server.responses = {"/docs/old": (301, {"Location": "new"}, body), "/docs/new": (200, {"Refresh": "0; url=last"}, body)}
        self.run_spider(self.site_url + "/docs/old")
        self.assertEqual(self.server.requested_paths, ["/docs/old", "/docs/new", "/docs/last"])

    def test_page_with_file_extension_is_crawled_and_image_is_not_downloaded(self):
        self.server.responses = {
            "/": (200, {}, format_links("/File:A.jpg", "/highlight.js", "/image.jpg")),
            "/image.jpg": (200, {"Content-Type": "image/jpeg"}, bytes(IMAGE_BYTES)),
        }
        log = self.run_spider(self.site_url)
        self.assert_live_pages("/File:A.jpg", "/highlight.js")
        self.assertIn("'cutwater/skipped': 1,", log)
        downloaded_bytes = int(log.partition("'downloader/response_bytes': ")[2].partition(",")[0])
        self.assertLess(downloaded_bytes, 256 << 10, "the limit is 64 KiB, plus one read")

    def test_url_with_file_extension_can_stop_being_page(self):
        text_headers = {"Content-Type": "text/plain"}
        self.server.responses = {"/": (200, {}, format_links("/removed.js", "/moved.js", "/known.pdf"))}
        self.run_spider(self.site_url)
        self.server.responses |= {
            "/removed.js": (404, text_headers, b"not found"),
            "/moved.js": (301, text_headers | {"Location": "/"}, b"moved"),
            "/known.pdf": (200, {"Content-Type": "application/pdf"}, bytes(1 << 20)),
        }
        self.run_spider(f"{self.site_url}\n{self.site_url}/known.pdf")
        self.assert_page_states({"/removed.js": "deleted", "/moved.js": "redirect", "/known.pdf": "deleted"})

    def test_start_url_is_requested_without_new_escapes(self):
        self.run_spider(f"{self.site_url}/q?a[]=1\n{self.site_url}/g|h\n{self.site_url}/café")
        self.assert_live_pages("/q?a[]=1", "/g|h", "/café")

    def test_target_is_requested_without_new_escapes(self):
        self.server.responses["/"] = 200, {}, format_links("/list?tag[]=a", " /gone[1]#top", "/moved", "/café|1?q=é{}", "/a b", "/c\u00a0")
        self.server.responses["/gone[1]"] = 404, {}, b""
        self.server.responses["/moved"] = 301, {"Location": "/final|x"}, b""
        self.server.responses["/"][1]["Content-Type"] = "text/html; charset=utf-8"
        self.run_spider(self.site_url)
        self.assert_page_states({"/gone[1]": "deleted"} | dict.fromkeys(["/list?tag[]=a", "/final|x", "/café|1?q=é{}", "/a b", "/c%C2%A0"], "live"))

    def test_target_with_empty_component_is_crawled(self):
        self.server.responses["/"] = 200, {}, format_links("/e?", "m;#top", "/moved", "d//e", f"{self.site_url}//f")
        self.server.responses["/m;"] = 200, {}, format_links("?page=2")
        self.server.responses["/moved"] = 301, {"Location": "/final;?"}, b""
        self.run_spider(self.site_url)
        self.assert_live_pages("/e?", "/m;", "/m;?page=2", "/final;?", "/d//e", "//f")
        self.assertNotIn("/e", self.server.requested_paths)

    def test_start_url_with_empty_query_is_crawled(self):
        self.run_spider(self.site_url + "/start?")
        self.assert_live_pages("/start?")
        self.assertNotIn("/start", self.server.requested_paths)

    def test_targets_of_page_in_another_charset_are_crawled(self):
        self.server.responses["/"] = 200, {}, format_links("/utf-16", "/latin-1")
        for charset in ("utf-16", "latin-1"):
            headers = {"Content-Type": f"text/html; charset={charset.replace('latin-1', 'iso-8859-1')}"}
            self.server.responses[f"/{charset}"] = 200, headers, f'<a href="/from-{charset}?q=é&#20013;">link</a>'.encode(charset)
        self.run_spider(self.site_url)
        self.assert_live_pages("/from-utf-16?q=%C3%A9%E4%B8%AD", "/from-latin-1?q=%E9%26%2320013%3B")

    def test_euro_sign_in_query_of_gbk_page_is_crawled(self) -> None:
        self.server.responses["/"] = 200, {"Content-Type": "text/html; charset=gb2312"}, format_links("/price?q=&euro;&#20013;")
        self.run_spider(self.site_url)
        self.assert_live_pages("/price?q=%80%D6%D0")

    def test_references_are_resolved_as_in_index(self) -> None:
        host = self.site_url.removeprefix("http://")
        path_by_reference = {
            "\\news\\a": "/news/a",
            f"\\\\{host}\\news\\b": "/news/b",
            f"http:///{host}/news/c": "/news/c",
            "/news/d/..;x": "/news/d/..;x",
            f"{self.site_url}/x/../news/e": "/news/e",
            "%2E%2e/news/f/.": "/news/f/",
            "HTTP:g?q=\\": "/section/g?q=\\",
            f"/\n/{host}/h": "/h",
            "/based": "/based",
        }
        self.server.responses["/section/index"] = 200, {}, format_links(*path_by_reference)
        self.server.responses["/based"] = 200, {}, b'<base href="\\base\\">' + format_links("i")
        self.run_spider(self.site_url + "/section/index")
        self.assertCountEqual(self.server.requested_paths, ["/section/index", "/base/i", *path_by_reference.values()])
        self.assert_live_pages(*path_by_reference.values())

    def test_deeply_nested_link_is_crawled(self) -> None:
        self.server.responses["/"] = 200, {}, b"<div>" * 3000 + format_links("/nested")
        self.run_spider(self.site_url)
        self.assert_live_pages("/nested")

    def test_redirected_robots_txt_is_obeyed(self) -> None:
        self.server.responses = {
            "/robots.txt": (301, {"Location": "/moved.txt"}, b""),
            "/moved.txt": (302, {"Location": "/rules.txt"}, b""),
            "/rules.txt": (200, {"Content-Type": "text/plain"}, b"User-agent: *\nDisallow: /private\n"),
            "/": (301, {"Location": "/index"}, b""),
            "/index": (200, {}, format_links("/public", "/private")),
        }
        # Scrapy takes the rules from the response to the first request for a host if that is for /robots.txt.
        for url_file_text in (self.site_url, f"{self.site_url}/robots.txt\n{self.site_url}"):
            with self.subTest(url_file_text):
                self.server.requested_paths.clear()
                self.run_spider(url_file_text, "-s", "ROBOTSTXT_OBEY=True")
                self.assertNotIn("/private", self.server.requested_paths)
                self.assert_page_states({"/": "redirect", "/public": "live"})

    def test_job_is_resumed_only_after_clean_end(self):
        job_arguments = ["-s", "JOBDIR=job"]
        self.run_spider(self.site_url + "/first", *job_arguments)
        # The site answers a POST with 501, which is not retried.
        self.run_spider(self.site_url + "/second", *job_arguments, "-s", f"CUTWATER_ENDPOINT={self.site_url}", expected_exit_code=1)
        self.assertEqual(self.server.requested_paths, ["/first", "/second"])
        for _ in range(2):
            self.assertIn("use an empty JOBDIR", self.run_spider(self.site_url + "/second", *job_arguments, expected_exit_code=1))

    def test_job_whose_queue_is_not_saved_fails_and_is_not_resumed(self):
        (self.work_directory / "failing_schedulers.py").write_text(FAILING_SCHEDULERS)
        self.server.responses = {"/": (200, {}, format_links("/linked"))}
        for name in ("FailingClose", "FailingEnqueue"):
            with self.subTest(name):
                self.run_spider(self.site_url, "-s", f"JOBDIR={name}", "-s", f"SCHEDULER=failing_schedulers.{name}", expected_exit_code=1)
                self.assertIn("use an empty JOBDIR", self.run_spider(self.site_url, "-s", f"JOBDIR={name}", expected_exit_code=1))

    def test_job_on_full_disk_exits_with_failure(self) -> None:
        self.server.responses = {"/": (200, {}, format_links(*(f"/{index}" for index in range(200))))}
        log = self.run_spider(self.site_url, "-s", "JOBDIR=job", expected_exit_code=1, **limit_file_size(4096))
        self.assertIn("Closing spider (cutwater_failed)", log)
        self.assertIn("use an empty JOBDIR", self.run_spider(self.site_url, "-s", "JOBDIR=job", expected_exit_code=1))

    def test_job_that_is_paused_with_unserializable_request_fails_and_is_not_resumed(self) -> None:
        (self.work_directory / "unserializable.py").write_text(UNSERIALIZABLE_EXTENSION)
        self.server.responses = {"/": (200, {}, format_links("/linked"))}
        extension_arguments = ["-s", 'EXTENSIONS={"unserializable.UnserializableRequests": 0}']
        log = self.run_spider(self.site_url, *extension_arguments, "-s", "JOBDIR=paused", "-s", "PAUSES_JOB=True", expected_exit_code=1)
        self.assertIn("1 pending requests cannot be serialized", log)
        self.assertIn("use an empty JOBDIR", self.run_spider(self.site_url, "-s", "JOBDIR=paused", expected_exit_code=1))
        self.run_spider(self.site_url, *extension_arguments, "-s", "JOBDIR=completed")
        self.assert_live_pages("/", "/linked")

    def test_cache_on_full_disk_loses_no_page(self) -> None:
        self.server.responses = {"/": (200, {}, b" " * 8192 + format_links("/linked")), "/linked": (200, {}, b"text " * 2048)}
        cache_arguments = ["-s", "HTTPCACHE_ENABLED=True", "-s", f"HTTPCACHE_DIR={self.work_directory}"]
        log = self.run_spider(self.site_url, *cache_arguments, **limit_file_size(4096))
        self.assert_live_pages("/", "/linked")
        self.assertIn("'cutwater/cache_store_errors': 2", log)
        # Each partial entry is a miss.
        self.run_spider(self.site_url, *cache_arguments)
        self.assertEqual(self.server.requested_paths, ["/", "/linked"] * 2)

    def test_job_is_not_resumed_after_fast_stop(self):
        process = self.start_spider(self.site_url + "/pending", "-s", "JOBDIR=job")
        self.assertTrue(self.server.has_pending_request.wait(120))
        process.send_signal(signal.SIGTERM)
        self.assertTrue(any("Closing spider" in line for line in process.stderr))
        process.send_signal(signal.SIGTERM)
        process.communicate(timeout=120)
        self.assertIn("use an empty JOBDIR", self.run_spider(self.site_url + "/pending", "-s", "JOBDIR=job", expected_exit_code=1))

    def test_stopped_download_is_not_cached(self):
        self.run_spider(self.site_url + "/report.pdf")
        self.server.responses = {
            "/": (200, {}, format_links("/report.pdf")),
            "/report.pdf": (200, {"Content-Type": "application/pdf"}, bytes(1 << 20)),
        }
        for path in ("/", "/report.pdf"):
            self.run_spider(self.site_url + path, "-s", "HTTPCACHE_ENABLED=True", "-s", f"HTTPCACHE_DIR={self.work_directory}")
        self.assert_page_states({"/report.pdf": "deleted"})

    def test_entry_of_custom_storage_has_date_of_its_download(self):
        (self.work_directory / "minimal_storage.py").write_text(MINIMAL_STORAGE)
        cache_arguments = ["-s", "HTTPCACHE_ENABLED=True", "-s", f"HTTPCACHE_DIR={self.work_directory}"]
        cache_arguments += ["-s", "HTTPCACHE_STORAGE=minimal_storage.MinimalStorage"]
        self.run_spider(self.site_url, *cache_arguments)
        self.server.responses = {"/": (404, {}, b"")}
        self.run_spider(self.site_url)
        self.run_spider(self.site_url, *cache_arguments)
        self.assertEqual(self.server.requested_paths, ["/", "/"])
        self.assert_page_states({"/": "deleted"})

    def test_hosts_are_compared_in_normalized_form(self):
        links = format_links("http://localhost:port/", "/relative", self.site_url.replace("//", "//user@") + "/absolute")
        self.server.responses = {"/": (200, {}, links)}
        self.run_spider(self.site_url.replace("localhost", "LocalHost"))
        self.assert_live_pages("/relative", "/absolute")

    def test_invalid_header_target_does_not_hide_links(self):
        self.server.responses = {"/": (200, {"Refresh": "5; url=http://[/"}, format_links("/linked"))}
        self.run_spider(self.site_url)
        self.assert_live_pages("/linked")

    def test_url_file_may_have_byte_order_mark_and_crlf(self):
        self.run_spider(f"\ufeff{self.site_url}/first\r\n{self.site_url}/second\r\n")
        self.assert_live_pages("/first", "/second")

    def test_invalid_start_url_fails_before_any_request(self):
        log = self.run_spider(f"{self.site_url}/first\nexample.invalid\n{self.site_url}/second", expected_exit_code=1)
        self.assertIn("example.invalid", log)
        self.assertEqual(self.server.requested_paths, [])


if __name__ == "__main__":
    unittest.main()
