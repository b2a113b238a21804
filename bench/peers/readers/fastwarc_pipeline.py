#!/usr/bin/env python3
# mypy: disable-error-code="import-not-found"
"""Print a JSON line with the normalized links and the content hash of each page in a WARC or WAT file."""

import contextlib
import hashlib
import re
import sys
from collections.abc import Iterable
from typing import Any

import orjson
from ada_url import join_url
from fastwarc.warc import ArchiveIterator, WarcRecordType
from selectolax.lexbor import LexborHTMLParser

CHARSET_PATTERN = re.compile(rb"charset=[\"']?([\w-]+)", re.IGNORECASE)


def parse_html(body: bytes, content_type: str) -> Any:
    match = CHARSET_PATTERN.search(content_type.encode()) or CHARSET_PATTERN.search(body, 0, 1024)
    if match and (charset := match[1].decode().lower()) != "utf-8":
        with contextlib.suppress(LookupError):
            return LexborHTMLParser(body.decode(charset, "replace"))
    return LexborHTMLParser(body)


def build_page(warc_headers: Any, base: str, content_hash: str, references: Iterable[tuple[str, str, str]]) -> dict[str, Any]:
    """references has the href, the text and the rel attribute of each link."""
    url = warc_headers["WARC-Target-URI"]
    try:
        base = join_url(url, base)
    except ValueError:
        base = url
    links: dict[str, dict[str, Any]] = {}
    for reference, text, rel in references:
        try:
            target = join_url(base, reference.partition("#")[0])
        except ValueError:
            continue
        if target not in links and target != url and target.startswith(("http:", "https:")):
            links[target] = {"url": target, "anchor": " ".join(text.split())[:256], "rel": rel.lower().split()}
    return {"url": url, "fetched_at": warc_headers["WARC-Date"], "content_hash": content_hash, "links": list(links.values())}


def convert_response(record: Any) -> dict[str, Any] | None:
    if record.http_content_type != "text/html" or record.http_headers.status_code != 200:
        return None
    document = parse_html(record.reader.read(), record.http_headers["Content-Type"])
    base = document.css_first("base[href]")
    references = [((attributes := link.attributes).get("href") or "", link.text(), attributes.get("rel") or "") for link in document.css("a[href], area[href]")]
    document.strip_tags(["script", "style", "title"])
    content_hash = hashlib.sha256(" ".join(document.root.text().split()).encode()).hexdigest()[:32]
    return build_page(record.headers, base and base.attributes["href"] or "", content_hash, references)


def convert_envelope(record: Any) -> dict[str, Any] | None:
    if record.headers.get("Content-Type") != "application/json":
        return None
    envelope = orjson.loads(record.reader.read())["Envelope"]
    headers, response = envelope["WARC-Header-Metadata"], envelope["Payload-Metadata"].get("HTTP-Response-Metadata", {})
    if (html := response.get("HTML-Metadata")) is None or response["Response-Message"]["Status"] != "200":
        return None
    references = ((link["url"], link.get("text", ""), link.get("rel", "")) for link in html.get("Links", ()) if link.get("path") in ("A@/href", "AREA@/href"))
    return build_page(headers, html.get("Head", {}).get("Base", ""), headers.get("WARC-Payload-Digest", ""), references)


def main() -> None:
    with open(sys.argv[1], "rb") as stream:
        for record in ArchiveIterator(stream, record_types=WarcRecordType.response | WarcRecordType.metadata):
            if page := convert_response(record) if record.record_type == WarcRecordType.response else convert_envelope(record):
                sys.stdout.buffer.write(orjson.dumps(page, option=orjson.OPT_APPEND_NEWLINE))


if __name__ == "__main__":
    main()
