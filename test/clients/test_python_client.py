"""Test the installed package cutwater, and examples/search, against a local cluster."""

import concurrent.futures
import contextlib
import http.client
import http.server
import io
import itertools
import json
import multiprocessing
import os
import pickle
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from unittest import mock

import tantivy
import urllib3
from cutwater import Client, CutwaterError, RejectedRecordsError
from cutwater.transport import Transport
from local_cluster import BINARY_PATH, COMMAND_TIMEOUT_SECONDS, REPOSITORY_ROOT, Cluster, run_cluster

sys.path.append(str(REPOSITORY_ROOT / "examples" / "search"))
import anchor_search


def build_page(url: str, *targets: str) -> dict[str, object]:
    return {"url": url, "fetched_at": "2020-01-01T00:00:00Z", "content_hash": "h", "links": [{"url": target, "anchor": "zürich tram"} for target in targets]}


def build_response(status: int) -> urllib3.HTTPResponse:
    code = {429: "overloaded", 503: "unavailable"}.get(status)
    body = json.dumps({"error": {"code": code, "message": ""}} if code else {}).encode()
    return urllib3.HTTPResponse(io.BytesIO(body), status=status, preload_content=False)


def get_timestamp(token: str | None) -> int:
    return int((token or "0").split(".")[0])


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {COMMAND_TIMEOUT_SECONDS} s")
        time.sleep(0.02)


@contextlib.contextmanager
def serve_requests(handler_class: type[http.server.BaseHTTPRequestHandler]) -> Iterator[str]:
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler_class) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@contextlib.contextmanager
def run_faulty_proxy(endpoint: str, byte_limits: list[int]) -> Iterator[str]:
    """Yield the endpoint of a proxy that pops one of byte_limits for each response, and cuts it there. Zero selects status 502."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            remaining_bytes = byte_limits.pop(0) if byte_limits else sys.maxsize
            self.send_response_only(200 if remaining_bytes else 502)
            self.end_headers()
            with urllib.request.urlopen(endpoint + self.path) as response, contextlib.suppress(ConnectionError):
                while chunk := response.read1(min(remaining_bytes, 1 << 16)):
                    remaining_bytes -= self.wfile.write(chunk)

    with serve_requests(Handler) as proxy_endpoint:
        yield proxy_endpoint


@contextlib.contextmanager
def run_recording_proxy(endpoint: str, respond: Callable[[str, bytes], tuple[int, object] | None]) -> Iterator[str]:
    """Yield the endpoint of a proxy that forwards each POST for whose path and body respond returns no status and JSON value."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if (response := respond(self.path, body)) is None:
                with urllib.request.urlopen(endpoint + self.path, body) as forwarded:
                    response = forwarded.status, json.load(forwarded)
            self.send_response_only(response[0])
            self.end_headers()
            self.wfile.write(json.dumps(response[1]).encode())

    with serve_requests(Handler) as proxy_endpoint:
        yield proxy_endpoint


@contextlib.contextmanager
def run_limiting_proxy(endpoint: str, part_statuses: list[int], sends_413: bool = True, other_endpoints: tuple[str, ...] = ()) -> Iterator[str]:
    """Yield the endpoint of a proxy with nginx's limit on a body. It answers parts at an offset above zero with part_statuses first.

    It closes the connection without a response for a status of zero, and for a large body unless sends_413.
    It forwards the other requests to endpoint and other_endpoints in round robin.
    """
    upstreams = itertools.cycle((endpoint, *other_endpoints))

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if len(body) > 1 << 20:
                if sends_413:
                    self.send_error(413)
            elif part_statuses and self.headers.get("Cutwater-Upload-Part", "- 0").split()[1] != "0":
                if status := part_statuses.pop():
                    self.send_error(status)
            else:
                with contextlib.closing(http.client.HTTPConnection(next(upstreams).removeprefix("http://"))) as connection:
                    connection.request("POST", self.path, body, dict(self.headers))
                    response = connection.getresponse()
                    self.send_response_only(response.status)
                    self.end_headers()
                    self.wfile.write(response.read())

        def log_message(self, *arguments: object) -> None:
            pass

    with serve_requests(Handler) as proxy_endpoint:
        yield proxy_endpoint


class ClientTest(unittest.TestCase):
    cluster: Cluster
    client: Client

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(run_cluster())
        cls.client = cls.enterClassContext(Client(cls.cluster.endpoint))

    def test_lists_are_paged_at_one_snapshot(self) -> None:
        target = "http://paged.org/" + "%2F" * 1000
        sources = [f"http://source{index}.com/" for index in range(2500)]
        self.client.ingest_changes(build_page(source, target) for source in sources)
        self.client.wait_until_indexed()
        self.assertEqual(self.client.get_features(target)["anchors"], [{"text": "zürich tram", "links": 2500}])
        self.assertEqual(self.client.list_top("urls", domain="paged.org")[0]["referring_domains"], 2500)
        self.assertEqual(len(list(self.client.iterate_referrers("paged.org"))), self.client.get_domain("paged.org")["referring_domains"])
        self.assertLessEqual(set(sources), set(self.client.iterate_duplicates(sources[0])))
        self.assertEqual([result["count"] for result in self.client.look_up_urls([*sources, target])], [0] * 2500 + [2500])

        inlinks = self.client.iterate_inlinks(target)
        first_inlink = next(inlinks)
        result = self.client.ingest_changes([build_page("http://z.org/", target)])
        self.assertEqual(self.client.get_count(target, indexed_through=result["commit_timestamp"]), 2501)
        self.assertCountEqual([inlink["source"] for inlink in [first_inlink, *inlinks]], sources)

    def test_errors_name_their_cause(self) -> None:
        with self.assertRaisesRegex(RejectedRecordsError, "number 2: .*ftp") as rejection:
            self.client.ingest_changes([build_page("http://valid.com/"), build_page("ftp://invalid.com/")])
        self.assertEqual(rejection.exception.result["committed"], 1)
        with self.assertRaisesRegex(CutwaterError, "^invalid_request: "):
            next(self.client.watch_changes("123"))
        with self.assertRaisesRegex(ValueError, "https://"):
            Client(self.cluster.endpoint, token="secret")
        with run_faulty_proxy(self.cluster.endpoint, [0]) as endpoint, self.assertRaisesRegex(CutwaterError, "HTTP status 502"):
            Client(endpoint, retry_timeout_seconds=0).get_count("http://valid.com/")

    def test_forked_process_opens_its_own_connection(self) -> None:
        client_ports = []

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                client_ports.append(self.client_address[1])
                self.wfile.write(b'HTTP/1.1 200 OK\r\nContent-Length: 11\r\n\r\n{"count":1}')

        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server, Client(f"http://127.0.0.1:{server.server_port}") as client:
            threading.Thread(target=server.serve_forever).start()
            self.addCleanup(server.shutdown)
            client.get_count("http://a.com/")
            child = multiprocessing.get_context("fork").Process(target=client.get_count, args=["http://a.com/"])
            child.start()
            child.join()
            client.get_count("http://a.com/")
        self.assertEqual([port == client_ports[0] for port in client_ports], [True, False, True])

    def test_errors_can_be_passed_between_processes(self) -> None:
        with self.assertRaises(RejectedRecordsError) as rejection:
            self.client.ingest_changes([build_page("ftp://invalid.com/")])
        for error in (rejection.exception, CutwaterError("unavailable", "no leader", 503)):
            copy = pickle.loads(pickle.dumps(error))
            self.assertEqual((type(copy), str(copy), vars(copy)), (type(error), str(error), vars(error)))

    def test_missing_ca_file_is_reported_immediately(self) -> None:
        with self.assertRaisesRegex(ValueError, "ca_file is 'absent.crt'"):
            Client("https://127.0.0.1:1", ca_file="absent.crt")

    def test_large_ingest_is_sent_in_small_requests_without_a_deadline(self) -> None:
        ingest_sizes, lost_checks = [], [(410, {"error": {"code": "snapshot_too_old", "message": "rolled back"}})]

        def respond(path: str, body: bytes) -> tuple[int, object] | None:
            if path.startswith("/v1/ingest"):
                ingest_sizes.append(len(body))
                return (400, "the gateway counts the upload against a timeout") if "timeout" in path else None
            return lost_checks.pop() if lost_checks else None

        pages = [build_page(f"http://large.com/{index}", "http://large.org/") | {"metadata": "x" * 4000} for index in range(400)]
        with run_recording_proxy(self.cluster.endpoint, respond) as endpoint, self.assertRaisesRegex(RejectedRecordsError, "number 400: ") as rejection:
            Client(endpoint).ingest_changes([*pages[:-1], build_page("ftp://invalid.com/")])
        result = rejection.exception.result
        self.assertEqual((result["committed"], result["rejected"], result["rejected_by_reason"]), (399, 1, {"invalid_url": 1}))
        self.assertEqual(self.client.get_count("http://large.org/", indexed_through=result["commit_timestamp"]), 399)
        self.assertLess(max(ingest_sizes), 1 << 20)
        self.assertGreater(sum(ingest_sizes), 2 * 399 * 4000, "the changes are sent again after a rollback")

    def test_page_above_limit_of_proxy_is_sent_in_parts(self) -> None:
        html = "<p>" + "\u0436" * 400_000 + '<a href="http://parts.org/">link</a>'
        pages = [{"url": "http://parts.com/large", "fetched_at": "2020-01-01T00:00:00Z", "html": html}, build_page("http://parts.com/small", "http://parts.org/")]
        # Other gateways lack the first part, or are down.
        part_statuses = [416, 502, 416]
        with run_limiting_proxy(self.cluster.endpoint, part_statuses) as endpoint:
            result = Client(endpoint, retry_timeout_seconds=0).ingest_changes(pages)
        self.assertEqual(part_statuses, [])
        self.assertEqual(self.client.get_count("http://parts.org/", indexed_through=result["commit_timestamp"]), 2)

    def test_upload_restarts_if_no_gateway_has_its_earlier_parts(self) -> None:
        part_statuses = [416] * 100
        with run_limiting_proxy(self.cluster.endpoint, part_statuses) as endpoint:
            result = Client(endpoint).ingest_changes([build_page("http://restart.com/") | {"unknown": "x" * (1 << 20)}])
        self.assertEqual((result["committed"], part_statuses), (1, []))

    def test_page_is_sent_in_parts_if_413_of_proxy_is_lost(self) -> None:
        with run_limiting_proxy(self.cluster.endpoint, [], sends_413=False) as endpoint:
            result = Client(endpoint).ingest_changes([build_page("http://lost-status.com/") | {"unknown": "x" * (1 << 20)}])
        self.assertEqual(result["committed"], 1)

    def test_refused_connection_does_not_select_parts(self) -> None:
        refusal = urllib3.exceptions.NewConnectionError(mock.Mock(), "connection refused")
        self.assertEqual(self.list_part_usage([refusal]), [False, False])

    def test_whole_body_is_sent_again_if_parts_get_429_without_413(self) -> None:
        responses = [urllib3.exceptions.ProtocolError("connection reset"), build_response(429)]
        self.assertEqual(self.list_part_usage(responses), [False, True, False])

    def test_parts_are_sent_again_if_they_get_429_after_413(self) -> None:
        self.assertEqual(self.list_part_usage([build_response(413), build_response(429)]), [False, True, True])

    def test_checksum_is_computed_once_for_all_attempts(self) -> None:
        """Each computation holds the GIL, and so delays the uploads that occupy the capacity of the gateway."""
        with mock.patch("cutwater.transport.compute_crc32c", return_value=0) as compute_checksum:
            self.list_part_usage([build_response(413), build_response(429), build_response(429)])
        self.assertEqual(compute_checksum.call_count, 1)

    def test_upload_waits_for_capacity_only_while_another_call_progresses(self) -> None:
        """Each delay takes 10 s of a simulated clock. In the first 20 delays, a gateway stores a part of another call."""
        transport, delays = Transport(self.cluster.endpoint, None, None, 60), []

        def respond(_method: str, url: str, headers: dict[str, str], **_options: object) -> urllib3.HTTPResponse:
            if "Cutwater-Upload-Part" not in headers:
                return build_response(413)
            if "/other" in url:
                return build_response(202 if " 0 " in headers["Cutwater-Upload-Part"] else 200)
            return build_response(429)

        def advance_clock(seconds: float) -> None:
            delays.append(seconds)
            if len(delays) <= 20:
                transport.fetch_json("POST", "other", {}, bytes(1 << 20))

        clock = mock.Mock(sleep=advance_clock, monotonic=lambda: 10 * len(delays))
        with mock.patch("cutwater.transport.time", clock), mock.patch.object(urllib3.PoolManager, "request", side_effect=respond):
            self.assertRaisesRegex(CutwaterError, "overloaded", transport.fetch_json, "POST", "changes", {}, bytes(1 << 20))
        self.assertEqual(len(delays), 20 + 6)

    def test_retry_waits_for_retry_after_within_the_retry_timeout(self) -> None:
        for retry_timeout_seconds, expected_seconds in [(60, 7), (3, 3)]:
            delays: list[float] = []
            refusal = build_response(429)
            refusal.headers["Retry-After"] = "7"
            with (
                mock.patch("cutwater.transport.time", mock.Mock(sleep=delays.append, monotonic=lambda: 1)),
                mock.patch.object(urllib3.PoolManager, "request", side_effect=[refusal, build_response(200)]),
            ):
                transport = Transport(self.cluster.endpoint, None, None, retry_timeout_seconds)
                self.assertEqual(transport.fetch_json("POST", "ingest", {}, b"{}"), {})
            self.assertAlmostEqual(sum(delays), expected_seconds, delta=0.11)

    def test_small_upload_does_not_overtake_large_one_that_waits(self) -> None:
        """The small call starts in the first delay of the large one, which continues once the small call waits or returns."""
        transport, admitted_paths = Transport(self.cluster.endpoint, None, None, 60), []
        is_small_call_idle, is_large_call_done = threading.Event(), threading.Event()
        small_calls: list[concurrent.futures.Future[object]] = []

        def respond(_method: str, url: str, headers: dict[str, str], **_options: object) -> urllib3.HTTPResponse:
            if "Cutwater-Upload-Part" not in headers:
                return build_response(413)
            if " 0 " not in headers["Cutwater-Upload-Part"]:
                return build_response(200)
            if "/large" in url and not is_small_call_idle.is_set():
                return build_response(429)
            admitted_paths.append(url.partition("/v1/")[2].partition("?")[0])
            return build_response(202)

        def switch_thread(_seconds: float) -> None:
            if threading.current_thread() is threading.main_thread():
                small_calls.append(executor.submit(transport.fetch_json, "POST", "small", {}, bytes(1 << 20)))
                small_calls[0].add_done_callback(lambda _: is_small_call_idle.set())
                self.assertTrue(is_small_call_idle.wait(COMMAND_TIMEOUT_SECONDS))
            else:
                is_small_call_idle.set()
                self.assertTrue(is_large_call_done.wait(COMMAND_TIMEOUT_SECONDS))

        with (
            mock.patch("cutwater.transport.time", mock.Mock(sleep=switch_thread, monotonic=lambda: 0)),
            mock.patch.object(urllib3.PoolManager, "request", side_effect=respond),
            concurrent.futures.ThreadPoolExecutor(1) as executor,
        ):
            transport.fetch_json("POST", "first", {}, bytes(1 << 20))
            transport.fetch_json("POST", "large", {}, bytes(2 << 20))
            is_large_call_done.set()
            small_calls[0].result()
        self.assertEqual(admitted_paths, ["first", "large", "small"])

    def test_wait_for_large_upload_ends_without_progress(self) -> None:
        self.assertEqual(self.measure_wait_for_hung_upload(os.getpid()), 70)

    def test_forked_process_does_not_wait_for_upload_of_its_parent(self) -> None:
        self.assertEqual(self.measure_wait_for_hung_upload(os.getpid() + 1), 0)

    def measure_wait_for_hung_upload(self, process_id: int) -> int:
        """Return the simulated seconds of a small call in process_id, while a large one hangs after a 429. Each delay takes 10 s."""
        transport, delays = Transport(self.cluster.endpoint, None, None, 60), []

        def send_small_body(_seconds: float) -> None:
            clock.sleep = delays.append
            with mock.patch("cutwater.transport.os", mock.Mock(getpid=lambda: process_id)):
                transport.fetch_json("POST", "small", {}, bytes(1 << 20))

        clock = mock.Mock(sleep=send_small_body, monotonic=lambda: 10 * len(delays))
        responses = map(build_response, [413, 202, 200, 413, 429, 413, 200, 200])
        with mock.patch("cutwater.transport.time", clock), mock.patch.object(urllib3.PoolManager, "request", side_effect=responses):
            transport.fetch_json("POST", "first", {}, bytes(1 << 20))
            transport.fetch_json("POST", "large", {}, bytes(2 << 20))
        return 10 * len(delays)

    def test_retry_does_not_wait_for_upload_that_needs_its_reservation(self) -> None:
        """The small upload breaks while the large one waits after a 429. The gateway may have stored a part whose response is lost."""
        for stored_part_count in (0, 1):
            with self.subTest(stored_part_count=stored_part_count):
                self.assertEqual(self.count_delays_of_broken_upload(stored_part_count), 1)

    def count_delays_of_broken_upload(self, stored_part_count: int) -> int:
        """Return the number of delays of a small call. A large call gets 429 just before the reset, and stays in its delay until the small one ends."""
        transport, delays = Transport(self.cluster.endpoint, None, None, 60), []
        is_large_call_waiting, is_small_call_done = threading.Event(), threading.Event()
        statuses_by_path = {"first": [413, 202, 200], "small": [413, *[202] * stored_part_count, 0, 202, 200], "large": [413, 429, 202, 200]}
        large_calls: list[concurrent.futures.Future[object]] = []

        def respond(_method: str, url: str, **_options: object) -> urllib3.HTTPResponse:
            if status := statuses_by_path[url.partition("/v1/")[2].partition("?")[0]].pop(0):
                return build_response(status)
            large_calls.append(executor.submit(transport.fetch_json, "POST", "large", {}, bytes(2 << 20)))
            self.assertTrue(is_large_call_waiting.wait(COMMAND_TIMEOUT_SECONDS))
            raise urllib3.exceptions.ProtocolError("connection reset")

        def record_delay(seconds: float) -> None:
            if threading.current_thread() is threading.main_thread():
                delays.append(seconds)
            else:
                is_large_call_waiting.set()
                self.assertTrue(is_small_call_done.wait(COMMAND_TIMEOUT_SECONDS))

        with (
            mock.patch("cutwater.transport.time", mock.Mock(sleep=record_delay, monotonic=lambda: len(delays))),
            mock.patch.object(urllib3.PoolManager, "request", side_effect=respond),
            concurrent.futures.ThreadPoolExecutor(1) as executor,
        ):
            transport.fetch_json("POST", "first", {}, bytes(1 << 20))
            transport.fetch_json("POST", "small", {}, bytes(1 << 20))
            is_small_call_done.set()
            large_calls[0].result()
        return len(delays)

    def test_timeout_restarts_after_slow_upload_is_refused(self) -> None:
        for status in (429, 503):
            with self.subTest(status=status):
                self.send_slow_body([413, 503, *[202] * 3, status, 202, 200])

    def test_timeout_restarts_before_whole_body_is_sent_again(self) -> None:
        """The 413 of the proxy is lost each time, so the 429 for the last part selects a whole body."""
        self.send_slow_body([0, *[202] * 3, 429, 0, 202, 200])

    def test_restarts_of_timeout_after_refusals_are_limited(self) -> None:
        self.assertRaisesRegex(CutwaterError, "unavailable", self.send_slow_body, [413, *[202, 202, 202, 503] * 5, 202, 200])

    def test_refusals_leave_restarts_for_broken_uploads(self) -> None:
        self.send_slow_body([413, *[202, 429] * 4, *[202] * 3, 0, 202, 200])

    def send_slow_body(self, statuses: list[int]) -> None:
        """Send a body of 4 parts. Each request takes 25 s of a simulated clock, and a status of zero resets its connection."""
        responses = [build_response(status) if status else urllib3.exceptions.ProtocolError("connection reset") for status in statuses]
        with (
            mock.patch.object(urllib3.PoolManager, "request", side_effect=responses) as request,
            mock.patch("cutwater.transport.time", mock.Mock(monotonic=lambda: 25 * request.call_count)),
        ):
            Transport(self.cluster.endpoint, None, None, 60).fetch_json("POST", "changes", {}, bytes(2 << 20))
        self.assertEqual(request.call_count, len(statuses))

    def test_timeout_restarts_after_slow_upload_breaks(self) -> None:
        self.send_body_through_outages(4)

    def test_restarts_of_timeout_are_limited(self) -> None:
        self.assertRaisesRegex(CutwaterError, "none of 64 requests", self.send_body_through_outages, 5)

    def send_body_through_outages(self, outage_count: int) -> None:
        """In each outage the gateway loses the first part. Each request takes 1 s of a simulated clock."""
        responses = map(build_response, [413, *([202] + [416] * 64) * outage_count, 202, 200])
        with (
            mock.patch.object(urllib3.PoolManager, "request", side_effect=responses) as request,
            mock.patch("cutwater.transport.time", mock.Mock(monotonic=lambda: request.call_count)),
        ):
            self.assertEqual(Transport(self.cluster.endpoint, None, None, 60).fetch_json("POST", "changes", {}, bytes(1 << 20)), {})

    def list_part_usage(self, failures: list[object]) -> list[bool]:
        """Return whether each request for a large body was a part. The request after failures succeeds."""
        responses = [*failures, build_response(200)]
        with mock.patch.object(urllib3.PoolManager, "request", side_effect=responses) as request:
            Transport(self.cluster.endpoint, None, None, 60).fetch_json("POST", "changes", {}, bytes(1 << 20))
        return ["Cutwater-Upload-Part" in call.kwargs["headers"] for call in request.call_args_list]

    def test_abandoned_upload_does_not_block_its_retry(self) -> None:
        """The page takes over half of the gateway's capacity for uploads, and an abandoned upload expires only after 60 s."""
        part_statuses = [0]
        with run_limiting_proxy(self.cluster.endpoint, part_statuses) as endpoint:
            result = Client(endpoint, retry_timeout_seconds=10).ingest_changes([build_page("http://abandoned.com/") | {"unknown": "x" * (33 << 20)}])
        self.assertEqual((result["committed"], part_statuses), (1, []))

    def test_change_above_limit_of_gateway_is_rejected_alone_through_proxy(self) -> None:
        pages = [build_page("http://limit.com/large") | {"unknown": "x" * (65 << 20)}, build_page("http://limit.com/small")]
        with run_limiting_proxy(self.cluster.endpoint, []) as endpoint, self.assertRaisesRegex(RejectedRecordsError, "number 1: .*the limit is") as rejection:
            Client(endpoint).ingest_changes(pages)
        self.assertEqual(rejection.exception.result["committed"], 1)

    def test_request_timeout_of_proxy_is_retried(self) -> None:
        responses = [(408, "Request Time-out")]
        with run_recording_proxy(self.cluster.endpoint, lambda *_: responses.pop() if responses else None) as endpoint:
            result = Client(endpoint).ingest_changes([build_page("http://timeout.com/")])
        self.assertEqual((result["committed"], responses), (1, []))

    def test_lookup_of_long_urls_is_sent_in_small_requests(self) -> None:
        body_sizes: list[int] = []
        urls = [*(f"http://long.com/{index}/" + "a" * 2000 for index in range(1000)), "data:" + "a" * (9 << 20)]
        with run_recording_proxy(self.cluster.endpoint, lambda _, body: body_sizes.append(len(body))) as endpoint:
            results = Client(endpoint).look_up_urls(urls)
        self.assertEqual(["error" in result for result in results], [False] * 1000 + [True])
        self.assertLess(max(body_sizes), 1 << 20)

    def test_url_with_surrogate_escapes_keeps_its_bytes(self) -> None:
        targets = [os.fsdecode(b"http://bytes.org/caf" + suffix) for suffix in (b"\xe9", b"\xe8")]
        token = self.client.ingest_changes([build_page("http://bytes.com/", targets[0])])["commit_timestamp"]
        self.assertEqual([self.client.get_count(url, indexed_through=token) for url in [*targets, "http://bytes.org/caf%E9"]], [1, 0, 1])
        self.assertEqual([result["count"] for result in self.client.look_up_urls(targets, indexed_through=token)], [1, 0])

    def test_each_attempt_of_wait_has_the_same_token(self) -> None:
        wait_paths = []
        failures = [
            (504, {"error": {"code": "timeout", "message": ""}}),
            (409, {"error": {"code": "blocked", "message": "", "blocked_rows": [{"quarantined": False}]}}),
        ]

        def respond(path: str, _: bytes) -> tuple[int, object] | None:
            if not path.startswith("/v1/wait"):
                return None
            wait_paths.append(path)
            return failures.pop() if failures else None

        with run_recording_proxy(self.cluster.endpoint, respond) as endpoint:
            self.client.ingest_changes([build_page("http://waited.com/", "http://waited.org/")])
            Client(endpoint).wait_until_indexed()
            self.assertEqual((len(wait_paths), len(set(wait_paths)), self.client.get_count("http://waited.org/")), (3, 1, 1))
            self.assertIn("through=", wait_paths[0])
            failures.append((409, {"error": {"code": "blocked", "message": "", "blocked_rows": [{"quarantined": True}]}}))
            with self.assertRaisesRegex(CutwaterError, "^blocked: "):
                Client(endpoint).wait_until_indexed()

    def follow_one_batch(self, index: tantivy.Index, feed_name: str) -> list[dict[str, object]]:
        """Run the search consumer until it has committed one batch, and return the options of its feed requests."""
        self.addCleanup(self.client.delete_feed, feed_name)
        with mock.patch.object(self.client, "watch_changes", wraps=self.client.watch_changes) as watch_changes:

            def stop_after_batch(*_: str) -> None:
                if watch_changes.called:
                    raise StopIteration

            with mock.patch.object(self.client, "acknowledge_feed", stop_after_batch), contextlib.suppress(StopIteration):
                anchor_search.follow_feed(self.client, index, feed_name)
        return [call.kwargs for call in watch_changes.call_args_list]

    def test_search_consumer_requests_each_batch_after_its_commit(self) -> None:
        index = anchor_search.open_index(Path(self.enterContext(tempfile.TemporaryDirectory())))
        self.assertEqual(self.follow_one_batch(index, "paced"), [{"until": "now"}])

    def test_search_consumer_does_not_export_at_checkpoint_of_existing_feed(self) -> None:
        """That checkpoint may precede the end of the ranking views' fill."""
        created = self.client.create_feed("early")["checkpoint"]
        with mock.patch.object(self.client, "export_view", wraps=self.client.export_view) as export_view:
            self.follow_one_batch(anchor_search.open_index(Path(self.enterContext(tempfile.TemporaryDirectory()))), "early")
        self.assertGreater(get_timestamp(export_view.call_args.args[1]), get_timestamp(created))

    def test_search_consumer_starts_after_kill_in_commit(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.client.ingest_changes([build_page("http://killed.com/", "http://killed.org/")])
        self.client.wait_until_indexed()
        index = anchor_search.open_index(directory)
        writer = index.writer(num_threads=1)
        anchor_search.upsert_features(writer, self.client.get_features("http://killed.org/"))
        anchor_search.commit_checkpoint(writer, self.client.create_feed("killed")["checkpoint"])
        writer.wait_merging_threads()
        # The kill precedes the replacement of meta.json, and so also the removal of any earlier file.
        earlier_files = {path: path.read_bytes() for path in directory.iterdir() if not path.name.startswith(".")}
        self.follow_one_batch(index, "killed")
        for path, content in earlier_files.items():
            path.write_bytes(content)
        self.follow_one_batch(anchor_search.open_index(directory), "killed")

    def test_late_copy_of_deletion_keeps_new_feed(self) -> None:
        pool = self.client._transport.pool
        with mock.patch.object(pool, "request", wraps=pool.request) as send_request:
            self.client.delete_feed("recreated")
        checkpoint = self.client.create_feed("recreated")["checkpoint"]
        self.addCleanup(self.client.delete_feed, "recreated")
        remaining_feeds = pool.request(*send_request.call_args.args, **send_request.call_args.kwargs).json()["feeds"]
        self.assertIn(checkpoint, [feed["checkpoint"] for feed in remaining_feeds])

    def test_interrupted_batch_is_yielded_exactly_once(self) -> None:
        since = self.client.create_feed("interrupted")["checkpoint"]
        self.addCleanup(self.client.delete_feed, "interrupted")
        sources = [f"http://watched.com/{index}" for index in range(500)]
        self.client.ingest_changes(build_page(source, "http://watched.org/") for source in sources)
        self.client.wait_until_indexed()
        for until in (None, "now"):
            byte_limits, actual_sources = [0, 50, 9000, 4000, 30_000], []
            with run_faulty_proxy(self.cluster.endpoint, byte_limits) as endpoint, Client(endpoint) as client:
                checkpoint_count = 0
                for event in client.watch_changes(since, ["inlinks"], until=until, domain="watched.org", interval="100ms"):
                    checkpoint_count += event["type"] == "checkpoint"
                    if event["type"] == "link_added":
                        actual_sources.append(event["source"])
                    elif checkpoint_count == 3:
                        break
            self.assertEqual((byte_limits, checkpoint_count), ([], 1 if until else 3))
            self.assertCountEqual(actual_sources, sources)

    def test_truncated_export_raises_error(self) -> None:
        self.client.ingest_changes(build_page(f"http://exported.com/{index}") for index in range(100))
        snapshot = self.client.wait_until_indexed()["snapshot"]
        with run_faulty_proxy(self.cluster.endpoint, [0, 8000]) as endpoint, self.assertRaisesRegex(CutwaterError, "before its last line"):
            list(Client(endpoint).export_view("pages", snapshot))

    def test_search_index_equals_export_after_consumer_crashes(self) -> None:
        generated = subprocess.run([BINARY_PATH, "generate", "--changes", "6000"], capture_output=True, check=True)
        changes = [json.loads(line) for line in generated.stdout.splitlines()]
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        index, command = anchor_search.open_index(directory), [sys.executable, "-B", anchor_search.__file__, str(directory)]
        deletions = [{"url": change["url"], "fetched_at": change["fetched_at"], "revision": 1, "deleted": True} for change in changes[::3]]
        self.client.ingest_changes([*changes[:1000], build_page("http://search.com/", "http://found.org/")])
        for batch in (changes[1000:3000], changes[3000:], deletions, []):
            timestamp = get_timestamp(self.client.wait_until_indexed()["snapshot"])
            with subprocess.Popen(command, env=os.environ | {"CUTWATER_ENDPOINT": self.cluster.endpoint}) as consumer:
                try:
                    wait_until(lambda: consumer.poll() is not None or get_timestamp(anchor_search.read_checkpoint(index)) >= timestamp)
                    self.assertIsNone(consumer.poll())
                    self.client.ingest_changes(batch)
                finally:
                    consumer.kill()

        expected_rows = {row["target"]: row for row in self.client.export_view("link_features", self.client.wait_until_indexed()["snapshot"])}
        payloads = map(json.loads, anchor_search.find_payloads(index, tantivy.Query.all_query(), 2 * len(expected_rows)))
        actual_rows = [payload for payload in payloads if isinstance(payload, dict)]
        self.assertGreater(len(expected_rows), 1000)
        self.assertCountEqual([row["target"] for row in actual_rows], expected_rows.keys())
        self.assertEqual([row for row in actual_rows if row != expected_rows[row["target"]]], [])
        self.assertIn(b'"http://found.org/"', subprocess.run([*command, "Zürich"], capture_output=True, check=True).stdout)


class TwoGatewaysTest(unittest.TestCase):
    def setUp(self) -> None:
        """Commit an upload that is reset once. An error here is no expected failure. Each gateway has its own cluster, since "up" starts only one."""
        first, second = (self.enterContext(run_cluster()).endpoint for _ in range(2))
        part_statuses = [0]
        with run_limiting_proxy(first, part_statuses, other_endpoints=(second,)) as endpoint:
            result = Client(endpoint).ingest_changes([build_page("http://reset.com/") | {"unknown": "x" * (2 << 20)}])
        self.assertEqual((result["committed"], part_statuses), (1, []))
        # The first part of an upload that needs the whole capacity of a gateway.
        headers = {"Cutwater-Upload-Length": str(64 << 20), "Cutwater-Upload-Part": "next 0 0"}
        self.statuses = [
            urllib3.request("POST", f"{gateway}/v1/ingest", body=b"x", headers=headers, timeout=COMMAND_TIMEOUT_SECONDS).status for gateway in (first, second)
        ]
        self.assertLessEqual(set(self.statuses), {202, 429})

    @unittest.expectedFailure  # Known bug "abandoned-upload-delays-large-pages"
    def test_committed_upload_leaves_no_reservation(self) -> None:
        self.assertEqual(self.statuses, [202, 202])


class TLSTest(unittest.TestCase):
    def test_token_and_certificate_are_checked(self) -> None:
        with run_cluster("--tls") as cluster:
            variables = cluster.get_credential_variables("read")
            with Client(cluster.endpoint, token=variables["CUTWATER_TOKEN"], ca_file=variables["CUTWATER_CA_FILE"]) as client:
                self.assertEqual(client.get_count("http://a.com/"), 0)
                with self.assertRaisesRegex(CutwaterError, "^forbidden: "):
                    client.create_feed("search")
            with self.assertRaisesRegex(CutwaterError, "^tls_error: "):
                Client(cluster.endpoint).get_count("http://a.com/")
