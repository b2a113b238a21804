"""A Scrapy item pipeline that commits each fetched response to Cutwater.

Each response is sent with its request as WARC records, so the gateway applies its own rules
for methods, statuses, charsets and robots directives. The setting CUTWATER_ENDPOINT, or the
environment variable of that name, is the URL of the gateway. For a gateway with TLS,
the environment has a write token in CUTWATER_TOKEN, and a path in CUTWATER_CA_FILE. A proxy
before the gateway must accept a request of the size of a page.

The statistics cutwater/committed, cutwater/skipped and cutwater/rejected count the items. A
rejected item is dropped with its cause.

Downloads:

- A compressed body is sent as it was downloaded, without the changes of any middleware.
- Twisted is patched so that a body without a length or chunks is a failed download if it ends
  with a connection reset before any TLS close_notify, or inside a TLS record.
- Twisted and Scrapy are patched to request each URL exactly, such as "/m;" or "/e?". Request keeps
  the empty query of the latter only with meta={"verbatim_url": True}.
- The pipeline does not start with a download handler that derives from neither
  HTTP11DownloadHandler nor H2DownloadHandler, as with TWISTED_REACTOR_ENABLED=False.

Scrapy's HTTP cache:

- A cached response has the date of its download, unless a 304 has confirmed it.
- An incomplete download is not cached. A response that cannot be stored is still sent, and
  counted in cutwater/cache_store_errors.
- An entry is a miss if it lacks the pipeline's digest, is for another URL or for other values of
  the headers that mark a script's request, or is shorter than its Content-Length.

Failures:

- A failed connection, or status 408, 429, 502, 503 or 504, is retried for about 5 minutes.
- After that, or if the gateway rejects the request, the spider closes with the reason
  cutwater_failed, and Scrapy exits with 1. So it does if its scheduler fails, or if a paused job
  has requests that JOBDIR cannot serialize.
- After such a failure, SIGKILL or a second signal, the next run in that JOBDIR exits with 1, since
  Scrapy would not fetch the unsent pages again. A job that one signal has paused resumes.
"""

import asyncio
import functools
import hashlib
import ipaddress
import logging
import os
import time
import uuid
from collections.abc import Callable, Mapping
from contextvars import ContextVar
from dataclasses import dataclass, field
from datetime import UTC, datetime
from importlib.util import find_spec
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlsplit
from weakref import WeakKeyDictionary, WeakSet

import urllib3
from scrapy import Request, Spider, signals
from scrapy.core.downloader.handlers import http11
from scrapy.crawler import Crawler
from scrapy.downloadermiddlewares.httpcache import HttpCacheMiddleware
from scrapy.downloadermiddlewares.redirect import RedirectMiddleware
from scrapy.downloadermiddlewares.robotstxt import RobotsTxtMiddleware
from scrapy.exceptions import DropItem
from scrapy.extensions.httpcache import DbmCacheStorage, FilesystemCacheStorage
from scrapy.http import Response
from scrapy.settings import BaseSettings
from scrapy.utils.job import job_dir
from scrapy.utils.misc import load_object
from scrapy.utils.request import fingerprint
from twisted.internet.error import ConnectionDone
from twisted.protocols.tls import TLSMemoryBIOProtocol
from twisted.python.failure import Failure
from twisted.web._newclient import HTTPClientParser
from twisted.web.client import URI

DEFAULT_ENDPOINT = "http://127.0.0.1:7400"
# A replay has no effect, so POST is safe to retry. A proxy answers 408 and 502.
RETRY_STATUSES = {408, 429, 502, 503, 504}
RETRY_TIMEOUT_SECONDS = 300
MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS = 0.2, 5.0
REQUEST_TIMEOUT_SECONDS = 120
# The default executor of asyncio has at most this many threads.
MAX_CONNECTION_COUNT = 32
FAILURE_REASON = "cutwater_failed"
# This file is in JOBDIR unless every page that the job has fetched was sent.
UNSENT_PAGES_NAME = "cutwater_unsent_pages"
RESULT_FIELDS = {"committed", "skipped", "rejected", "rejections"}
# These show that a request is not for a whole page. Others, such as Cookie, are not sent.
FORWARDED_REQUEST_HEADERS = ("Sec-Fetch-Mode", "X-Requested-With", "X-PJAX", "HX-Request", "Turbo-Frame", "X-Up-Target")
# Scrapy sets these on a response whose download ended early.
INCOMPLETE_FLAGS = {"dataloss", "download_stopped"}
# The coarsest modification time among file systems, that of FAT.
MTIME_RESOLUTION_SECONDS = 2
# The pipeline adds this file or DBM key to each entry of the HTTP cache.
CACHE_DIGEST_NAME = "cutwater_digest"
# A cached response has a hash of the FORWARDED_REQUEST_HEADERS of its request in this header, or PAGE_VARIANT if there were none.
CACHE_VARIANT_HEADER = "Cutwater-Request-Variant"
PAGE_VARIANT = b"page"
# A cached response has the Unix time at which it was stored in this header, since a custom storage need not report that.
CACHE_TIME_HEADER = "Cutwater-Stored-At"
# These handlers report a connection reset inside any body, the first through report_resets_as_data_loss.
SUPPORTED_DOWNLOAD_HANDLERS = {
    "scrapy.core.downloader.handlers.http11.HTTP11DownloadHandler",
    "scrapy.core.downloader.handlers.http2.H2DownloadHandler",
}
# The header of a TLS record ends with the length of its payload, in 2 bytes.
TLS_HEADER_BYTES = 5

logger = logging.getLogger(__name__)

# Scrapy decompresses as much of a damaged body as it can, and reports no error. The gateway
# therefore gets the Content-Encoding values and the body as they were downloaded.
encoded_body_by_request: WeakKeyDictionary[Request, tuple[list[bytes], bytes]] = WeakKeyDictionary()
# The same for the response that the HTTP cache had for a request.
cached_body_by_request: WeakKeyDictionary[Request, tuple[list[bytes], bytes]] = WeakKeyDictionary()
# The requests that a 304 has answered, which shows that a cached response is still current.
revalidated_requests: WeakSet[Request] = WeakSet()
# Set while Twisted reports a TLS connection that ended with a close_notify, or with a TCP FIN between records, as those of many servers do.
is_tls_end_of_file: ContextVar[bool] = ContextVar("is_tls_end_of_file", default=False)


def get_request_target(url: str) -> str:
    """Return the path and the query of url. urlunsplit would omit a '?' without a query."""
    parts = urlsplit(url)
    return (parts.path or "/") + (f"?{parts.query}" if "?" in url.partition("#")[0] else "")


def normalize_url(url: str) -> str:
    parts = urlsplit(url)
    return f"{parts.scheme}://{parts.netloc.lower()}{get_request_target(url)}"


def needs_exact_target(url: str) -> bool:
    """Report whether url has a ';' in its last segment or an empty query, which a download handler of Scrapy omits."""
    path, separator, query = get_request_target(url).partition("?")
    return ";" in path.rpartition("/")[2] or bool(separator and not query)


@functools.cache
def request_exact_targets() -> None:
    """Patch Twisted and Scrapy once. They assemble the target from the parts of urlparse, and so request another URL."""
    parse_uri = URI.fromBytes

    def parse_uri_exactly(uri: bytes, *arguments: Any, **options: Any) -> URI:
        parsed: URI = parse_uri(uri, *arguments, **options)
        if needs_exact_target(url := uri.strip().decode("latin-1")):
            parsed.path, parsed.params, parsed.query = get_request_target(url).encode("latin-1"), b"", b""
        return parsed

    URI.fromBytes = staticmethod(parse_uri_exactly)  # type: ignore[method-assign, assignment]
    http11.urldefrag = lambda url: url.partition("#")[::2]  # type: ignore[assignment]
    if find_spec("h2") is None:
        return
    stream_class = load_object("scrapy.core._http2.stream.Stream")
    get_headers = stream_class._get_request_headers

    def get_headers_with_exact_target(stream: Any) -> list[tuple[bytes, bytes]]:
        url = stream._request.url
        return [(name, get_request_target(url).encode() if name == b":path" and needs_exact_target(url) else value) for name, value in get_headers(stream)]

    stream_class._get_request_headers = get_headers_with_exact_target


class ExactURLFingerprinter:
    """Distinguishes URLs as the index does. Scrapy's default merges those that differ in the order or spelling of their query."""

    def fingerprint(self, request: Request) -> bytes:
        exact_request = request.replace(url=normalize_url(request.url), meta=request.meta | {"verbatim_url": True})
        return fingerprint(exact_request, include_headers=FORWARDED_REQUEST_HEADERS)


class RobotsRedirectMiddleware(RedirectMiddleware):
    """Follows only the redirects of robots.txt, whose 301 Scrapy would parse as empty rules. Its order must be below 100."""

    enabled_setting = "ROBOTSTXT_OBEY"

    async def process_request(self, request: Request) -> None:
        # Without rules for the host, Scrapy would take them from the response to this request, which stays a redirect.
        if not request.meta.get("dont_obey_robotstxt") and urlsplit(request.url).path == "/robots.txt":
            if robots_middleware := self.crawler.get_downloader_middleware(RobotsTxtMiddleware):
                await robots_middleware.robot_parser(request)

    def process_response(self, request: Request, response: Response) -> Request | Response:  # type: ignore[override]
        return super().process_response(request, response) if request.meta.get("is_robotstxt_request") else response


def strip_complete_tls_records(data: bytes) -> bytes:
    """Return the incomplete last record of data, which starts at a record boundary."""
    offset = 0
    while len(data) >= (header_end := offset + TLS_HEADER_BYTES):
        record_end = header_end + int.from_bytes(data[header_end - 2 : header_end])
        if len(data) < record_end:
            break
        offset = record_end
    return data[offset:]


@functools.cache
def report_resets_as_data_loss() -> None:
    """Patch Twisted once. It discards the reason why a body without a length or chunks has ended, and no signal has it."""
    close_parser, close_tls = HTTPClientParser.connectionLost, TLSMemoryBIOProtocol.connectionLost
    receive_tls = TLSMemoryBIOProtocol.dataReceived
    # OpenSSL reports the same error for a FIN inside a record and between records.
    partial_record_by_protocol: WeakKeyDictionary[TLSMemoryBIOProtocol, bytes] = WeakKeyDictionary()

    def receive_tls_and_track_records(protocol: Any, data: bytes) -> None:
        partial_record_by_protocol[protocol] = strip_complete_tls_records(partial_record_by_protocol.get(protocol, b"") + data)
        receive_tls(protocol, data)

    def close_parser_with_reason(parser: Any, reason: Any = None) -> None:
        # After a complete response on a connection that stays open, reason is no Failure.
        is_orderly = not isinstance(reason, Failure) or reason.check(ConnectionDone) or is_tls_end_of_file.get()
        if not is_orderly and getattr(parser.bodyDecoder, "contentLength", 0) is None:
            parser.bodyDecoder.contentLength = 1  # The number of missing bytes, which makes it a short body.
        close_parser(parser, reason)

    def close_tls_with_reason(protocol: Any, reason: Failure) -> None:
        if protocol._lostTLSConnection:
            # Only a close_notify sets no _reason. Twisted discards the data that arrives after an abort.
            is_orderly = protocol._reason is None and not protocol._aborted
        else:
            is_orderly = bool(reason.check(ConnectionDone)) and not partial_record_by_protocol.get(protocol)
        token = is_tls_end_of_file.set(is_orderly)
        try:
            close_tls(protocol, reason)
        finally:
            is_tls_end_of_file.reset(token)

    HTTPClientParser.connectionLost = close_parser_with_reason  # type: ignore[method-assign, assignment]
    TLSMemoryBIOProtocol.dataReceived = receive_tls_and_track_records  # type: ignore[method-assign, assignment]
    TLSMemoryBIOProtocol.connectionLost = close_tls_with_reason  # type: ignore[method-assign, assignment]


def check_download_handlers(settings: BaseSettings) -> None:
    """Raise ValueError for an HTTP handler that is no subclass of SUPPORTED_DOWNLOAD_HANDLERS."""
    handler_by_scheme = settings.getwithbase("DOWNLOAD_HANDLERS")
    for handler in filter(None, [handler_by_scheme["http"], handler_by_scheme["https"], *settings.getdict("DOWNLOAD_HANDLERS_BY_NAME").values()]):
        base_names = {f"{base.__module__}.{base.__qualname__}" for base in getattr(load_object(handler), "__mro__", ())}
        if SUPPORTED_DOWNLOAD_HANDLERS.isdisjoint(base_names):
            raise ValueError(
                f"download handler {handler} may return a body that a connection reset has truncated as complete; "
                f"set TWISTED_REACTOR_ENABLED=True and use one of {sorted(SUPPORTED_DOWNLOAD_HANDLERS)}"
            )


def create_job_marker(settings: BaseSettings) -> Path | None:
    """Return the file to delete after a clean end, or None without JOBDIR. Scrapy never repeats a request whose item was lost."""
    if not (job_directory := job_dir(settings)):
        return None
    marker_path = Path(job_directory, UNSENT_PAGES_NAME)
    if marker_path.exists():
        raise ValueError(f"the last run in JOBDIR {job_directory} failed or was aborted, so a resumed job would omit pages; use an empty JOBDIR")
    marker_path.touch()
    return marker_path


def retain_encoded_body(response: Response, request: Request) -> None:
    if encodings := response.headers.getlist("Content-Encoding"):
        encoded_body_by_request[request] = (list(encodings), response.body)
    else:
        encoded_body_by_request.pop(request, None)


def record_revalidation(response: Response, request: Request) -> None:
    if response.status == 304:
        revalidated_requests.add(request)
        # The cache copies the fields of a 304 to its response, whose body these must still describe.
        if "cached_response" in request.meta:
            for name in ("Content-Type", "Content-Encoding", "Content-Length"):
                response.headers.pop(name, None)


def is_cache_write_unfinished(entry_directory: Path, cache_timestamp: float) -> bool:
    """Scrapy writes an entry in place, so a full disk or a kill leaves a part of one that it reads as valid."""
    last_written_path = entry_directory / "request_body"
    if not last_written_path.exists():
        return True
    last_mtime, body_mtime = last_written_path.stat().st_mtime, (entry_directory / "response_body").stat().st_mtime
    # The files of a copied cache have later times, in any order.
    is_body_newer = last_mtime < body_mtime <= cache_timestamp + MTIME_RESOLUTION_SECONDS
    return is_body_newer or last_mtime < cache_timestamp - MTIME_RESOLUTION_SECONDS


def is_cache_entry_cut(request: Request, response: Response) -> bool:
    # Older releases of Scrapy did not store INCOMPLETE_FLAGS.
    has_body = request.method != "HEAD" and response.status not in (204, 304) and INCOMPLETE_FLAGS.isdisjoint(response.flags)
    declared_length = response.headers.get("Content-Length") or b""
    return has_body and declared_length.isdigit() and len(response.body) < int(declared_length)


def compute_response_digest(response: Response) -> bytes:
    # The cache does not keep the white space around header values.
    header_words = response.headers.to_string().split()
    digest = hashlib.sha256(b"%d %d %s\n" % (response.status, INCOMPLETE_FLAGS.isdisjoint(response.flags), b" ".join(header_words)))
    digest.update(normalize_url(response.url).encode() + b"\n")
    digest.update(response.body)
    return digest.hexdigest().encode()


def require_entry_digests(storage: FilesystemCacheStorage | DbmCacheStorage) -> None:
    """Make an entry a miss unless it has the digest that this pipeline has stored. Scrapy takes no lock."""
    store_response, retrieve_response = storage.store_response, storage.retrieve_response

    def get_digest_key(request: Request) -> str:
        return f"{storage._fingerprinter.fingerprint(request).hex()}_{CACHE_DIGEST_NAME}"

    def store_response_with_digest(spider: Spider, request: Request, response: Response) -> None:
        if isinstance(storage, DbmCacheStorage):
            storage.db[get_digest_key(request)] = compute_response_digest(response)
        else:
            entry_directory = Path(storage._get_request_path(spider, request))
            entry_directory.mkdir(parents=True, exist_ok=True)
            (entry_directory / CACHE_DIGEST_NAME).write_bytes(compute_response_digest(response))
        store_response(spider, request, response)

    def read_digest(spider: Spider, request: Request) -> bytes | None:
        if isinstance(storage, DbmCacheStorage):
            return storage.db.get(get_digest_key(request))
        entry_directory = Path(storage._get_request_path(spider, request))
        digest_path = entry_directory / CACHE_DIGEST_NAME
        # A crawl without this pipeline can leave its timestamp beside the previous response and digest.
        if not digest_path.exists() or is_cache_write_unfinished(entry_directory, request.meta["cache_timestamp"]):
            return None
        return digest_path.read_bytes()

    def retrieve_verified_response(spider: Spider, request: Request) -> Response | None:
        response = retrieve_response(spider, request)
        return response if response is not None and read_digest(spider, request) == compute_response_digest(response) else None

    storage.store_response = store_response_with_digest  # type: ignore[method-assign]
    storage.retrieve_response = retrieve_verified_response  # type: ignore[method-assign]


def encode_request_variant(request: Request) -> bytes:
    values = [request.headers.getlist(name) for name in FORWARDED_REQUEST_HEADERS]
    if needs_exact_target(request.url):
        # An entry that was stored without request_exact_targets may be the response for another URL.
        values.append([b"exact target"])
    return hashlib.sha256(repr(values).encode()).hexdigest().encode() if any(values) else PAGE_VARIANT


def check_cache_reads(spider: Spider) -> None:
    """Make an entry of the HTTP cache a miss if it is cut or for another request. No signal shows an entry before it is decompressed."""
    middleware = spider.crawler.get_downloader_middleware(HttpCacheMiddleware)
    if middleware is None:
        return
    storage = middleware.storage
    # Without a digest, only CACHE_VARIANT_HEADER shows that this pipeline has stored an entry.
    default_variant: bytes | None = None
    if isinstance(storage, FilesystemCacheStorage | DbmCacheStorage):
        require_entry_digests(storage)
        default_variant = PAGE_VARIANT
    store_response, retrieve_response = storage.store_response, storage.retrieve_response

    def store_response_with_variant(spider: Spider, request: Request, response: Response) -> None:
        # A hit would hide the complete response, and a custom storage may lose the flags.
        if not INCOMPLETE_FLAGS.isdisjoint(response.flags):
            return
        response = response.replace()
        response.headers[CACHE_VARIANT_HEADER] = encode_request_variant(request)
        response.headers[CACHE_TIME_HEADER] = repr(time.time())
        try:
            store_response(spider, request, response)
        except Exception as error:
            # Scrapy would drop the response as a failed download.
            spider.crawler.stats.inc_value("cutwater/cache_store_errors")
            logger.warning("Cannot store %s in the HTTP cache: %r", request.url, error)

    def retrieve_complete_response(spider: Spider, request: Request) -> Response | None:
        request.meta.pop("cache_timestamp", None)
        response = retrieve_response(spider, request)
        # Another fingerprinter may have stored the response for another URL under the key of request.
        if response is None or is_cache_entry_cut(request, response) or normalize_url(response.url) != normalize_url(request.url):
            return None
        if (response.headers.get(CACHE_VARIANT_HEADER) or default_variant) != encode_request_variant(request):
            return None
        response.headers.pop(CACHE_VARIANT_HEADER, None)
        for stored_at in response.headers.pop(CACHE_TIME_HEADER, []):
            request.meta.setdefault("cache_timestamp", float(stored_at))
        if encodings := response.headers.getlist("Content-Encoding"):
            cached_body_by_request[request] = (list(encodings), response.body)
        return response

    storage.store_response, storage.retrieve_response = store_response_with_variant, retrieve_complete_response


def format_http_header(start_line: str, values_by_name: Mapping[bytes, list[bytes]]) -> bytes:
    lines = b"".join(b"%s: %s\r\n" % (name, value) for name, values in values_by_name.items() for value in values)
    return b"%s\r\n%s\r\n" % (start_line.encode(), lines)


@dataclass
class FetchedPage:
    """One HTTP response, of any status. block holds its status line, headers and body."""

    url: str
    fetched_at: datetime
    block: bytes = field(repr=False)
    request_block: bytes = field(default=b"GET / HTTP/1.1\r\n\r\n", repr=False)
    is_incomplete: bool = False

    @classmethod
    def from_response(cls, response: Response) -> Self:
        request = response.request or Request(response.url)
        headers, body = response.headers.copy(), response.body
        fetched_at = datetime.now(UTC)
        # Scrapy has already removed the chunk framing.
        headers.pop("Transfer-Encoding", None)
        # The flags and check_cache_reads tell whether the body has its full length.
        headers.pop("Content-Length", None)
        is_cached = "cached" in response.flags
        if encoded := (cached_body_by_request if is_cached else encoded_body_by_request).get(request):
            headers["Content-Encoding"], body = encoded
        if is_cached and request not in revalidated_requests and "cache_timestamp" in request.meta:
            # With the present time, an old copy would replace the pages of later crawls.
            fetched_at = datetime.fromtimestamp(request.meta["cache_timestamp"], UTC)
        request_headers = {name.encode(): request.headers.getlist(name) for name in FORWARDED_REQUEST_HEADERS}
        return cls(
            response.url,
            fetched_at,
            block=format_http_header(f"HTTP/1.1 {response.status} ", headers) + body,
            request_block=format_http_header(f"{request.method} {response.url} HTTP/1.1", request_headers),
            is_incomplete=not INCOMPLETE_FLAGS.isdisjoint(response.flags),
        )


def format_warc_record(page: FetchedPage) -> bytes:
    """Return the request record of page, followed by its response record."""

    def format_record(record_type: str, record_id: uuid.UUID, fields: str, block: bytes) -> bytes:
        header = (
            "WARC/1.1\r\n"
            f"WARC-Type: {record_type}\r\n"
            f"WARC-Record-ID: <{record_id.urn}>\r\n"
            f"WARC-Target-URI: {page.url}\r\n"
            f"WARC-Date: {page.fetched_at.astimezone(UTC):%Y-%m-%dT%H:%M:%S.%fZ}\r\n"
            f"WARC-Block-Digest: sha256:{hashlib.sha256(block).hexdigest()}\r\n"
            f"Content-Type: application/http; msgtype={record_type}\r\n"
            f"{fields}Content-Length: {len(block)}\r\n\r\n"
        )
        return header.encode() + block + b"\r\n\r\n"

    request_id = uuid.uuid4()
    response_fields = f"WARC-Concurrent-To: <{request_id.urn}>\r\n" + ("WARC-Truncated: disconnect\r\n" if page.is_incomplete else "")
    return format_record("request", request_id, "", page.request_block) + format_record("response", uuid.uuid4(), response_fields, page.block)


def is_loopback(host: str | None) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address((host or "").strip("[]")).is_loopback
    except ValueError:
        return False


def build_headers(endpoint: str) -> dict[str, str]:
    """The token is not a Scrapy setting, since those are given as process arguments."""
    token = os.environ.get("CUTWATER_TOKEN", "").strip()
    if not token:
        return {}
    # http.client would quote a malformed header in its error.
    if not (token.isascii() and token.isprintable()):
        raise ValueError("CUTWATER_TOKEN does not hold a token")
    url = urllib3.util.parse_url(endpoint)
    if url.scheme != "https" and not is_loopback(url.host):
        raise ValueError(f"endpoint {endpoint} would get CUTWATER_TOKEN in clear text; use https")
    return {"Authorization": f"Bearer {token}"}


class CutwaterPipeline:
    """Passes a FetchedPage on once it is committed, and other items unchanged.

    Scrapy stops downloading while too many items are pending, so backpressure from
    the gateway slows the crawl. The gateway groups concurrent requests into transactions.
    """

    def __init__(self, crawler: Crawler) -> None:
        self.crawler = crawler
        self.closing_task: asyncio.Task[None] | None = None
        endpoint = crawler.settings.get("CUTWATER_ENDPOINT") or os.environ.get("CUTWATER_ENDPOINT") or DEFAULT_ENDPOINT
        self.ingest_url = endpoint.rstrip("/") + "/v1/ingest"
        self.connections = urllib3.PoolManager(
            headers=build_headers(endpoint),
            ca_certs=os.environ.get("CUTWATER_CA_FILE") or None,
            maxsize=MAX_CONNECTION_COUNT,
            retries=False,
            timeout=REQUEST_TIMEOUT_SECONDS,
        )
        check_download_handlers(crawler.settings)
        report_resets_as_data_loss()
        request_exact_targets()
        self.job_marker_path = create_job_marker(crawler.settings)
        crawler.signals.connect(retain_encoded_body, signals.response_downloaded)
        crawler.signals.connect(record_revalidation, signals.response_downloaded)
        crawler.signals.connect(check_cache_reads, signals.spider_opened)
        crawler.signals.connect(self.record_scheduler_failures, signals.spider_opened)
        crawler.signals.connect(self.check_memory_queue, signals.spider_closed)
        crawler.signals.connect(self.report_failure, signals.spider_closed)
        crawler.signals.connect(self.delete_job_marker, signals.spider_closed)

    @classmethod
    def from_crawler(cls, crawler: Crawler) -> Self:
        return cls(crawler)

    async def process_item(self, item: Any) -> Any:
        if not isinstance(item, FetchedPage):
            return item
        try:
            result = await asyncio.to_thread(self.post_record, format_warc_record(item))
        except (urllib3.exceptions.HTTPError, ValueError):
            self.fail_crawl()  # Later pages would be lost too.
            raise
        result["skipped"] -= 1  # The request record.
        for outcome in ("committed", "skipped", "rejected"):
            self.crawler.stats.inc_value(f"cutwater/{outcome}", result[outcome])
        if result["rejections"]:
            raise DropItem(f"Cutwater rejected {item.url}: {result['rejections'][0]['cause']}")
        return item

    def fail_crawl(self) -> None:
        # The engine waits for the caller, so the task cannot be awaited here.
        self.closing_task = self.closing_task or asyncio.create_task(self.crawler.engine.close_spider_async(reason=FAILURE_REASON, error=True))

    def record_scheduler_failures(self) -> None:
        """Scrapy only logs that it has lost queued requests, as when the disk of JOBDIR is full."""

        def wrap_method(method: Callable[..., Any]) -> Callable[..., Any]:
            def call_method(*arguments: Any, **options: Any) -> Any:
                try:
                    return method(*arguments, **options)
                except Exception:
                    self.fail_crawl()  # A queue with a partial entry never becomes empty.
                    raise

            return call_method

        scheduler = self.crawler.engine.scheduler
        for name in ("enqueue_request", "next_request", "close"):
            if hasattr(scheduler, name):
                setattr(scheduler, name, wrap_method(getattr(scheduler, name)))

    def check_memory_queue(self) -> None:
        """Scrapy queues an unserializable request in memory, but adds it to the duplicate filter in JOBDIR."""
        if self.job_marker_path and (request_count := len(getattr(self.crawler.engine.scheduler, "mqs", ()))):
            logger.error("%d pending requests cannot be serialized to JOBDIR; set SCHEDULER_DEBUG=True to log the cause", request_count)
            self.fail_crawl()

    def has_failed(self) -> bool:
        return self.closing_task is not None

    def report_failure(self) -> None:
        """Make Scrapy exit with 1, even if the spider was already closing for another reason."""
        if self.has_failed():
            self.crawler.stats.set_value("finish_reason", FAILURE_REASON)
            self.crawler.stats.set_value("finish_reason_error", True)

    def delete_job_marker(self) -> None:
        # A fast stop, as after a second signal, drops the requests that are being downloaded.
        if self.job_marker_path and not self.has_failed() and self.crawler.engine._stop_mode != "fast":
            self.job_marker_path.unlink()

    def post_record(self, record: bytes) -> dict[str, Any]:
        """Retry for RETRY_TIMEOUT_SECONDS, however long an attempt takes, or until another item has failed."""
        deadline, backoff_seconds = time.monotonic() + RETRY_TIMEOUT_SECONDS, MIN_BACKOFF_SECONDS
        while True:
            is_retryable, retry_after_seconds = True, 0.0
            try:
                response = self.connections.request("POST", self.ingest_url, body=record, redirect=False)
                if response.status == 200:
                    result = response.json()
                    if not isinstance(result, dict) or not RESULT_FIELDS.issubset(result):
                        raise ValueError(f"{self.ingest_url}: HTTP 200 without an ingest result: {response.data[:500]!r}")
                    return result
                is_retryable = response.status in RETRY_STATUSES
                retry_after_seconds = urllib3.Retry().get_retry_after(response) or 0.0
                raise urllib3.exceptions.ResponseError(f"{self.ingest_url}: HTTP {response.status}: {response.data[:500]!r}")
            except urllib3.exceptions.LocationValueError:
                raise
            except urllib3.exceptions.HTTPError:
                if not is_retryable or self.closing_task or time.monotonic() >= deadline:
                    raise
            time.sleep(max(backoff_seconds, min(retry_after_seconds, deadline - time.monotonic())))
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)
