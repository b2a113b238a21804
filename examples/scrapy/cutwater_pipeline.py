"""A Scrapy item pipeline that commits each fetched response to Cutwater.

Each response is sent as one WARC record, so the gateway applies its own rules for
statuses, charsets and robots directives. The setting CUTWATER_ENDPOINT, or the
environment variable of that name, is the URL of the gateway. For a gateway with TLS,
the environment has a write token in CUTWATER_TOKEN, and a path in CUTWATER_CA_FILE.
"""

import asyncio
import ipaddress
import os
import uuid
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any, Self

import urllib3
from scrapy.crawler import Crawler
from scrapy.exceptions import DropItem
from scrapy.http import Response

DEFAULT_ENDPOINT = "http://127.0.0.1:7400"
# A replay has no effect, so POST is safe to retry. The delays add up to about 5 minutes.
RETRY_POLICY = urllib3.Retry(
    total=64, allowed_methods=None, status_forcelist=[429, 503, 504], backoff_factor=0.1, backoff_max=5
)
REQUEST_TIMEOUT_SECONDS = 120
# The default executor of asyncio has at most this many threads.
MAX_CONNECTION_COUNT = 32


@dataclass
class FetchedPage:
    """One HTTP response, of any status. block holds its status line, headers and body."""

    url: str
    fetched_at: datetime
    block: bytes = field(repr=False)

    @classmethod
    def from_response(cls, response: Response) -> Self:
        headers = response.headers.copy()
        # Scrapy has already checked the length of the body, and removed its chunk framing and compression.
        headers.pop("Transfer-Encoding", None)
        headers.pop("Content-Length", None)
        header_lines = b"".join(b"%s: %s\r\n" % (name, value) for name, values in headers.items() for value in values)
        block = b"HTTP/1.1 %d \r\n%s\r\n%s" % (response.status, header_lines, response.body)
        return cls(response.url, datetime.now(UTC), block)


def format_warc_record(page: FetchedPage) -> bytes:
    header = (
        "WARC/1.1\r\n"
        "WARC-Type: response\r\n"
        f"WARC-Record-ID: <{uuid.uuid4().urn}>\r\n"
        f"WARC-Target-URI: {page.url}\r\n"
        f"WARC-Date: {page.fetched_at.astimezone(UTC):%Y-%m-%dT%H:%M:%S.%fZ}\r\n"
        "Content-Type: application/http; msgtype=response\r\n"
        f"Content-Length: {len(page.block)}\r\n\r\n"
    )
    return header.encode() + page.block + b"\r\n\r\n"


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
            retries=RETRY_POLICY,
            timeout=REQUEST_TIMEOUT_SECONDS,
        )

    @classmethod
    def from_crawler(cls, crawler: Crawler) -> Self:
        return cls(crawler)

    async def process_item(self, item: Any) -> Any:
        if not isinstance(item, FetchedPage):
            return item
        try:
            result = await asyncio.to_thread(self.post_record, format_warc_record(item))
        except urllib3.exceptions.HTTPError:
            # Later pages would be lost too. The engine waits for this item, so it cannot be awaited here.
            self.closing_task = self.closing_task or asyncio.create_task(
                self.crawler.engine.close_spider_async(reason="cutwater_failed", error=True)
            )
            raise
        for outcome in ("committed", "skipped", "rejected"):
            self.crawler.stats.inc_value(f"cutwater/{outcome}", result[outcome])
        if result["rejections"]:
            raise DropItem(f"Cutwater rejected {item.url}: {result['rejections'][0]['cause']}")
        return item

    def post_record(self, record: bytes) -> dict[str, Any]:
        response = self.connections.request("POST", self.ingest_url, body=record, redirect=False)
        if response.status != 200:
            raise urllib3.exceptions.ResponseError(f"{self.ingest_url}: HTTP {response.status}: {response.data[:500]!r}")
        return response.json()
