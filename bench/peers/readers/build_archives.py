#!/usr/bin/env python3
# mypy: disable-error-code="import-not-found"
"""Write pages.warc.gz and pages.wat.gz in the layout of Common Crawl, by repeating real pages on different hosts."""

import argparse
import base64
import gzip
import hashlib
import itertools
import json
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import quote

from fastwarc.warc import ArchiveIterator, WarcRecordType
from fastwarc_pipeline import parse_html

DATE = "2024-05-18T01:58:10Z"
REQUEST_HEADERS = {"User-Agent": "ExampleBot/1.0", "Accept": "text/html,application/xhtml+xml,*/*;q=0.8", "Accept-Language": "en-US,en;q=0.5"}
ENCODING_HEADERS = {"content-length", "content-encoding", "transfer-encoding"}


def read_pages(path: Path) -> Iterator[tuple[str, dict[str, str], bytes]]:
    """Yield the URL, the HTTP headers and the body of each page in a WARC file or a directory of HTML files."""
    if path.is_dir():
        for file in sorted(path.rglob("*.html")):
            yield f"https://docs.example/{quote(str(file.relative_to(path)))}", {"Content-Type": "text/html"}, file.read_bytes()
        return
    with path.open("rb") as stream:
        for record in ArchiveIterator(stream, record_types=WarcRecordType.response, auto_decode="all"):
            if record.http_content_type == "text/html" and record.http_headers.status_code == 200:
                headers = {name: value for name, value in record.http_headers.items() if name.lower() not in ENCODING_HEADERS}
                yield record.headers["WARC-Target-URI"], headers, record.reader.read()


def describe_link(element: Any) -> dict[str, str]:
    attributes = element.attributes
    attribute = "href" if "href" in attributes else "src"
    link = {"path": f"{element.tag.upper()}@/{attribute}", "url": attributes.get(attribute) or ""}
    if element.tag == "a" and (words := element.text().split()):
        link["text"] = " ".join(words)[:128]
    return link | {name: attributes[name] for name in ("title", "rel", "alt", "type", "target") if attributes.get(name)}


def describe_html(http_headers: dict[str, str], body: bytes) -> dict[str, Any]:
    """Return the HTML-Metadata of a WAT record."""
    select = parse_html(body, http_headers.get("Content-Type", "")).css
    head = {
        "Title": "".join(title.text() for title in select("title")),
        "Metas": [meta.attributes for meta in select("meta")],
        "Link": [describe_link(element) for element in select("link[href]")],
    }
    return {"Head": head, "Links": [describe_link(element) for element in select("a[href], area[href], [src]")]}


def format_headers(first_line: str, headers: dict[str, str]) -> bytes:
    return "\r\n".join([first_line, *(f"{name}: {value}" for name, value in headers.items()), "", ""]).encode()


def format_digest(content: bytes) -> str:
    return "sha1:" + base64.b32encode(hashlib.sha1(content).digest()).decode()


def create_headers(record_type: str, url: str, content_type: str) -> dict[str, str]:
    return {"WARC-Type": record_type, "WARC-Date": DATE, "WARC-Record-ID": f"<{uuid.uuid4().urn}>", "WARC-Target-URI": url, "Content-Type": content_type}


def compress_record(headers: dict[str, str], block: bytes) -> bytes:
    headers = headers | {"Content-Length": str(len(block)), "WARC-Block-Digest": format_digest(block)}
    return gzip.compress(format_headers("WARC/1.0", headers) + block + b"\r\n\r\n", compresslevel=6)


def list_records(url: str, http_headers: dict[str, str], body: bytes, html: dict[str, Any]) -> list[tuple[dict[str, str], bytes, dict[str, Any]]]:
    """Return the WARC headers, the block and the WAT payload of each record of one fetch."""
    request = create_headers("request", url, "application/http; msgtype=request")
    response = create_headers("response", url, "application/http; msgtype=response")
    response |= {"WARC-Concurrent-To": request["WARC-Record-ID"], "WARC-Payload-Digest": format_digest(body)}
    metadata = create_headers("metadata", url, "application/warc-fields") | {"WARC-Concurrent-To": response["WARC-Record-ID"]}
    request_payload = {"Request-Message": {"Method": "GET"}, "Headers": REQUEST_HEADERS}
    response_payload = {"Response-Message": {"Status": "200"}, "Headers": http_headers, "HTML-Metadata": html, "Entity-Length": str(len(body))}
    return [
        (request, format_headers(f"GET {url} HTTP/1.1", REQUEST_HEADERS), {"HTTP-Request-Metadata": request_payload}),
        (response, format_headers("HTTP/1.1 200 OK", http_headers) + body, {"HTTP-Response-Metadata": response_payload}),
        (metadata, b"fetchTimeMs: 250\r\n", {"WARC-Metadata-Metadata": {"Metadata-Records": [{"Name": "fetchTimeMs", "Value": "250"}]}}),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", nargs="+", type=Path, help="WARC files, or directories of HTML files")
    parser.add_argument("--pages", type=int, default=20_000)
    parser.add_argument("--output-dir", type=Path, required=True)
    arguments = parser.parse_args()
    pages = ((*page, describe_html(*page[1:])) for source in arguments.sources for page in read_pages(source))
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    with (arguments.output_dir / "pages.warc.gz").open("wb") as warc, (arguments.output_dir / "pages.wat.gz").open("wb") as wat:
        for index, (url, http_headers, body, html) in zip(range(arguments.pages), itertools.cycle(pages)):
            url = url.replace("://", f"://copy{index // 100}.", 1)
            for headers, block, payload in list_records(url, http_headers, body, html):
                warc.write(compress_record(headers, block))
                envelope = {"Envelope": {"Payload-Metadata": payload, "Format": "WARC/1.0", "WARC-Header-Metadata": headers}}
                envelope_block = json.dumps(envelope, ensure_ascii=False, separators=(",", ":")).encode()
                wat.write(compress_record(create_headers("metadata", url, "application/json"), envelope_block))


if __name__ == "__main__":
    main()
