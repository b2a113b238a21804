"""Crawl the hosts of the given URLs into Cutwater.

    scrapy runspider site_spider.py -a url_file=urls.txt
"""

import codecs
import contextlib
import math
import re
from collections.abc import AsyncIterator, Iterator, Mapping
from pathlib import Path
from typing import Any
from urllib.parse import quote, unquote, urlsplit

import scrapy
from cutwater_pipeline import CutwaterPipeline, ExactURLFingerprinter, FetchedPage, RobotsRedirectMiddleware
from lxml import etree  # type: ignore[import-untyped]
from scrapy.exceptions import StopDownload
from scrapy.http import Headers, HtmlResponse, Response
from scrapy.linkextractors import IGNORED_EXTENSIONS

DEFAULT_PORT_BY_SCHEME = {"http": 80, "https": 443}
FILE_SUFFIXES = tuple(f".{extension}" for extension in IGNORED_EXTENSIONS)
# The response to a link with such a suffix is cut here unless it is HTML. A 404 or a redirect is shorter, and so stays complete.
MAX_FILE_BYTES = 64 << 10
# The last group is the URL, which may be quoted.
REFRESH_HEADER_PATTERN = re.compile(rb"""\s*[\d.]+[\s;,]+(?:url\s*=\s*)?(["'])?(.+?)(?(1)\1|$)""", re.IGNORECASE)
ASCII_BYTES = bytes(range(128))
UNESCAPED_CHARACTERS = "!$%&'()*+,/:;=?@[\\]^`{|}"
CONTROLS_AND_SPACE = bytes(range(33)).decode()
# The groups are the scheme, the leading slashes and the rest of a reference without its query.
REFERENCE_PATTERN = re.compile(r"(?:([A-Za-z][A-Za-z0-9+.-]*):)?(/*)(.*)")
# Request omits an empty segment, and a ';' or '?' that nothing follows. This text fills those while it runs.
PLACEHOLDER = "cutwater-placeholder-5f0c1e9a"
EMPTY_PATH_COMPONENT_PATTERN = re.compile(r"(?P<authority>^(?:[A-Za-z][\w+.-]*:)?//[^/]*)|/(?=/)|;$")


def get_host_key(request: scrapy.Request) -> tuple[str, int | None]:
    """Return the host and the port, which is None if it is the default. Raise ValueError unless the URL is valid for HTTP."""
    parts = urlsplit(request.url)
    if parts.scheme not in DEFAULT_PORT_BY_SCHEME or not parts.hostname:
        raise ValueError(f"{request.url} is not an http or https URL")
    return parts.hostname.removesuffix("."), None if parts.port == DEFAULT_PORT_BY_SCHEME[parts.scheme] else parts.port


def record_content_type(headers: Headers, request: scrapy.Request) -> None:
    """A link such as /File:A.jpg may be a page, which only its Content-Type shows."""
    content_type = headers.get("Content-Type")
    is_file = request.meta.get("has_file_suffix") and content_type and b"html" not in content_type.lower()
    request.meta["remaining_file_bytes"] = MAX_FILE_BYTES if is_file else math.inf


def stop_file_download(data: bytes, request: scrapy.Request) -> None:
    request.meta["remaining_file_bytes"] -= len(data)
    if request.meta["remaining_file_bytes"] < 0:
        raise StopDownload(fail=False)


def fill_empty_components(reference: str) -> str:
    """Return reference without its fragment, and with PLACEHOLDER in an empty segment or query, and after a final ';' of its path."""
    path, separator, query = reference.partition("#")[0].partition("?")
    path = EMPTY_PATH_COMPONENT_PATTERN.sub(lambda match: match[0] if match["authority"] else match[0] + PLACEHOLDER, path)
    return path + separator + (query or (PLACEHOLDER if separator else ""))


def encode_query(url: str, encoding: str) -> str:
    """Percent-encode the non-ASCII characters in the query of url, which has no fragment, as a browser does for a page in encoding."""
    if codecs.lookup(encoding).name.startswith(("utf-16", "utf-32")):
        encoding = "utf-8"

    def encode_characters(match: re.Match[str]) -> str:
        # The GBK of browsers has a byte that Python's lacks.
        if "€" in match[0] and codecs.lookup(encoding).name == "gbk":
            return "%80".join(re.sub(".+", encode_characters, text) for text in match[0].split("€"))
        encoded = quote(match[0], safe=UNESCAPED_CHARACTERS, encoding=encoding, errors="xmlcharrefreplace")
        return re.sub(r"&%23(\d+);", r"%26%23\1%3B", encoded)

    path, separator, query = url.partition("?")
    return path + separator + re.sub(r"[^\x00-\x7f]+", encode_characters, query)


def remove_dot_segments(path: str) -> str:
    """Return path, which has no leading slash, without its '.' and '..' segments."""
    segments: list[str] = []
    for segment in path.split("/"):
        dots = segment.lower().replace("%2e", ".")
        if dots == "..":
            del segments[-1:]
        elif dots != ".":
            segments.append(segment)
    return "/".join([*segments, ""] if dots in (".", "..") else segments)


def join_url(base_url: str, reference: str) -> str:
    """Resolve reference by the WHATWG URL Standard, as the index does and urljoin does not. Raise ValueError unless the result is for HTTP."""
    reference = re.sub(r"[\t\r\n]", "", reference.strip(CONTROLS_AND_SPACE)).replace(" ", "%20")
    path, separator, query = reference.partition("#")[0].partition("?")
    scheme, slashes, path = REFERENCE_PATTERN.findall(path.replace("\\", "/"))[0]
    base = urlsplit(base_url)
    scheme, authority = scheme.lower() or base.scheme, base.netloc
    if scheme not in DEFAULT_PORT_BY_SCHEME:
        raise ValueError(f"the scheme is {scheme!r}, expected http or https")
    if len(slashes) > 1 or scheme != base.scheme:
        authority, _, path = path.partition("/")
    elif path and not slashes:
        path = base.path[1 : base.path.rfind("/") + 1] + path
    elif not slashes:
        path = base.path[1:]
        if not separator:
            _, separator, query = base_url.partition("#")[0].partition("?")
    return f"{scheme}://{authority}/{remove_dot_segments(path)}{separator}{query}"


class ReferenceCollector:
    """A target of lxml's parser. The tree of response.xpath would lack deeply nested elements and all that follow them."""

    def __init__(self) -> None:
        self.references: list[str] = []

    def start(self, tag: str, attributes: Mapping[str, str]) -> None:
        if tag in ("a", "area") and "href" in attributes:
            self.references.append(attributes["href"])

    def close(self) -> list[str]:
        return list(dict.fromkeys(self.references))


def create_request(url: str, query_encoding: str = "utf-8") -> scrapy.Request:
    """The request itself is UTF-8, since Scrapy applies its encoding to the headers too."""
    request = create_unescaped_request(encode_query(fill_empty_components(url), query_encoding))
    if PLACEHOLDER in request.url:
        return scrapy.Request(request.url.replace(PLACEHOLDER, ""), meta={"verbatim_url": True})
    return request


def create_unescaped_request(url: str) -> scrapy.Request:
    """Scrapy escapes characters such as '[' and '|', and the index takes the result for another URL."""
    request, parts = scrapy.Request(url), urlsplit(url)
    exact_parts = urlsplit(request.url)._replace(
        path=quote(parts.path.replace("\\", "/"), safe=UNESCAPED_CHARACTERS),
        query=quote(parts.query, safe=UNESCAPED_CHARACTERS),
    )
    if exact_parts.geturl() != request.url and unquote(exact_parts.geturl()) == unquote(request.url):
        return scrapy.Request(exact_parts._replace(fragment="").geturl(), meta={"verbatim_url": True})
    return request


class SiteSpider(scrapy.Spider):
    name = "site"
    custom_settings = {
        "ITEM_PIPELINES": {CutwaterPipeline: 900},
        "DOWNLOADER_MIDDLEWARES": {RobotsRedirectMiddleware: 99},
        "REQUEST_FINGERPRINTER_CLASS": ExactURLFingerprinter,
        # Redirects and 404s are page changes, so they must reach parse.
        "HTTPERROR_ALLOW_ALL": True,
        "REDIRECT_ENABLED": False,
        "METAREFRESH_ENABLED": False,
        # The limit of the index.
        "URLLENGTH_LIMIT": 4096,
        "ROBOTSTXT_OBEY": True,
        "COOKIES_ENABLED": False,
        "REMOTE_CONTROL_ENABLED": False,
        "TELNETCONSOLE_ENABLED": False,
        "LOG_LEVEL": "INFO",
    }

    def __init__(self, url_file: str, **arguments: Any) -> None:
        super().__init__(**arguments)
        self.start_urls = Path(url_file).read_text(encoding="utf-8-sig").split()
        self.hosts = {get_host_key(scrapy.Request(url)) for url in self.start_urls}
        self.start_url_set = set(self.start_urls)

    async def start(self) -> AsyncIterator[scrapy.Request]:
        self.crawler.signals.connect(record_content_type, scrapy.signals.headers_received)
        self.crawler.signals.connect(stop_file_download, scrapy.signals.bytes_received)
        # Unlike the default, these requests pass the duplicate filter, so a page is fetched once.
        for url in self.start_urls:
            yield create_request(url)

    def parse(self, response: Response) -> Iterator[FetchedPage | scrapy.Request]:
        yield FetchedPage.from_response(response)
        for reference in self.list_targets(response):
            try:
                request = create_request(join_url(response.url, reference), getattr(response, "encoding", "utf-8"))
                host_key = get_host_key(request)
            except ValueError as error:
                self.logger.debug("Ignoring the target %r of %s: %s", reference, response.url, error)
                continue
            if host_key in self.hosts:
                # A start URL may have been a page, which only a complete response can delete.
                if request.url not in self.start_url_set:
                    request.meta["has_file_suffix"] = urlsplit(request.url).path.lower().endswith(FILE_SUFFIXES)
                yield request

    def list_targets(self, response: Response) -> list[str]:
        # A header has no charset, so its non-ASCII bytes are percent-encoded as they are.
        if response.status // 100 == 3 and (location := response.headers.get("Location")):
            return [quote(location, safe=ASCII_BYTES)]
        if response.status // 100 != 2 or not isinstance(response, HtmlResponse):
            return []
        matches = map(REFRESH_HEADER_PATTERN.match, response.headers.getlist("Refresh"))
        targets = [quote(match[2], safe=ASCII_BYTES) for match in matches if match]
        if response.meta_refresh:
            targets.append(response.meta_refresh.url)
        # Scrapy's LinkExtractor would escape the targets.
        parser = etree.HTMLParser(target=ReferenceCollector(), encoding="utf-8", huge_tree=True)
        for reference in etree.fromstring(b"<html>" + response.text.replace("\0", "\ufffd").encode(errors="replace"), parser):
            with contextlib.suppress(ValueError):
                targets.append(join_url(response.base_url, reference))
        return targets
