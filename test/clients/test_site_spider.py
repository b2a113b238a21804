"""Check which URLs the example spider requests, against a site and a gateway on loopback."""

import contextlib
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


def format_links(*references):
    return "".join(f'<a href="{reference}">link</a>' for reference in references).encode()


class SiteHandler(BaseHTTPRequestHandler):
    """Serves the status, headers and body of server.responses, and an empty page at any other path."""

    def do_GET(self):
        self.server.requested_paths.append(self.path)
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
        threading.Thread(target=self.server.serve_forever).start()
        self.addCleanup(self.server.shutdown)
        self.site_url = f"http://localhost:{self.server.server_port}"

    def run_spider(self, url_file_text, *arguments, expected_exit_code=0):
        """Return the log of the spider."""
        with tempfile.TemporaryDirectory() as work_directory:
            Path(work_directory, "urls.txt").write_bytes(url_file_text.encode())
            command = [sys.executable, "-B", "-m", "scrapy", "runspider", SPIDER_PATH, "-a", "url_file=urls.txt"]
            command += ["-s", f"CUTWATER_ENDPOINT={self.cluster.endpoint}", "-s", "ROBOTSTXT_OBEY=False", *arguments]
            result = subprocess.run(command, cwd=work_directory, capture_output=True, text=True, timeout=120, check=False)
        self.assertEqual(result.returncode, expected_exit_code, result.stderr)
        return result.stderr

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
        self.assertLess(downloaded_bytes, IMAGE_BYTES)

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

    def test_job_is_resumed_only_after_clean_end(self):
        job_arguments = ["-s", f"JOBDIR={self.enterContext(tempfile.TemporaryDirectory())}"]
        self.run_spider(self.site_url + "/first", *job_arguments)
        # The site answers a POST with 501, which is not retried.
        self.run_spider(self.site_url + "/second", *job_arguments, "-s", f"CUTWATER_ENDPOINT={self.site_url}", expected_exit_code=1)
        self.assertEqual(self.server.requested_paths, ["/first", "/second"])
        for _ in range(2):
            self.assertIn("use an empty JOBDIR", self.run_spider(self.site_url + "/second", *job_arguments, expected_exit_code=1))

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
