"""Compare the page changes that Cutwater reads from WARC files with an independent reader.

The reference is warcio for records, html5lib for the document tree and Ada for
URLs. It shares no code with Cutwater. Kind, redirect target, link targets, rel
flags and anchors are compared. Exit code 1 means that a page differs.
"""

import argparse
import gzip
import io
import json
import re
import subprocess
import sys
import tempfile
from datetime import datetime
from pathlib import Path
from urllib.parse import quote

import ada_url
import brotli
import html5lib
import webencodings
from warcio.archiveiterator import ArchiveIterator
from warcio.bufferedreaders import ChunkedDataReader
from warcio.statusandheaders import StatusAndHeadersParser

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
# Files whose only response is damaged. crawl/input tests that it is rejected.
DAMAGED_FILE_NAMES = {"clipped.warc.gz", "wrong-length.warc", "cc-bad-date.warc.gz"}
HIDDEN_ELEMENTS = {"script", "style", "title", "desc", "metadata", "iframe", "noembed", "noframes"}
MAX_ANCHOR_BYTES = 256
SUBRESOURCE_PATTERN = re.compile(r"^$|^(image|audio|video)/|font|script|css|flash")


def normalize_escape(match):
    if match.group(1) is None:
        return "%25"
    character = chr(int(match.group(1), 16))
    return character if re.fullmatch(r"[A-Za-z0-9._~-]", character) else match.group(0).upper()


def encode_query(reference, codec):
    """Percent-encode the non-ASCII characters of the query of reference with codec."""

    def encode_character(match):
        try:
            return quote(codec.encode(match.group(0))[0], safe="")
        except UnicodeEncodeError:
            return f"%26%23{ord(match.group(0))}%3B"

    path, separator, query = reference.partition("#")[0].partition("?")
    if query.isascii():
        return reference
    return path + separator + re.sub(r"[^\x00-\x7f]", encode_character, query)


def normalize_url(reference, base_url=None):
    """Return the key for reference, or None if it has none."""
    try:
        url = ada_url.URL(reference, base=base_url)
    except ValueError:
        return None
    host = url.hostname.removesuffix(".")
    if url.protocol not in ("http:", "https:") or not all(0 < len(label) < 64 for label in host.split(".")):
        return None
    _, separator, query = url.href.partition("#")[0].partition("?")
    path_and_query = re.sub(r"%([0-9A-Fa-f]{2})?", normalize_escape, url.pathname + separator + query)
    key = f"{url.protocol}//{host}{':' + url.port if url.port else ''}{path_and_query}"
    return key if len(key) <= 4096 else None


def get_local_name(element):
    return element.tag.rpartition("}")[2] if isinstance(element.tag, str) else None


def get_text(element):
    if get_local_name(element) is None or get_local_name(element) in HIDDEN_ELEMENTS:
        return ""
    return (element.text or "") + "".join(get_text(child) + (child.tail or "") for child in element)


def read_body(record):
    headers = record.http_headers
    body = record.raw_stream.read()
    if "chunked" in headers.get_header("Transfer-Encoding", ""):
        body = ChunkedDataReader(io.BytesIO(body)).read()
    if headers.get_header("Content-Encoding") == "br":
        return brotli.decompress(body)
    return gzip.decompress(body) if body.startswith(b"\x1f\x8b") else body


def extract_page(record, page_url):
    """Return "live" or the target of a refresh, and a dictionary from target URL to (anchor, set of rel flags)."""
    body = read_body(record)
    declared_charset = re.search(r"charset=\"?([\w-]+)", record.http_headers.get_header("Content-Type"), re.I)
    is_utf8 = body.decode("utf-8", "ignore").encode() == body
    # The parser clones a misnested a element. The offset identifies the clones of one tag.
    body = re.sub(rb"(?i)<a(?=\s)", lambda match: b"<a offset=%d" % match.start(), body)
    parser = html5lib.HTMLParser()
    tree = parser.parse(
        body,
        transport_encoding=declared_charset and declared_charset.group(1),
        default_encoding="utf-8" if is_utf8 else "windows-1252",
        useChardet=False,
    )
    codec = webencodings.lookup(parser.documentEncoding).codec_info

    def list_elements(*names):
        return [element for element in tree.iter() if get_local_name(element) in names]

    base_hrefs = [base.get("href") for base in list_elements("base") if "href" in base.attrib]
    base_url = (base_hrefs and normalize_url(base_hrefs[0], page_url)) or page_url
    fallbacks = {child for noscript in list_elements("noscript") for child in noscript.iter()}
    refreshes = [record.http_headers.get_header("Refresh")]
    refreshes += [meta.get("content") for meta in list_elements("meta") if meta.get("http-equiv", "").lower() == "refresh" and meta not in fallbacks]
    if refresh := re.fullmatch(r"\s*0+\s*[;,]\s*(?:url\s*=\s*)?['\"]?(.+?)['\"]?", next(filter(None, refreshes), ""), re.I):
        return normalize_url(refresh.group(1), base_url), {}
    directives = [meta.get("content", "") for meta in list_elements("meta") if meta.get("name", "").lower() == "robots"]
    directives.append(record.http_headers.get_header("X-Robots-Tag", ""))
    is_nofollow = {"nofollow", "none"} & set(re.split(r"[,\s]+", ",".join(directives).lower()))

    anchors_by_offset = {}
    for element in list_elements("a"):
        if get_text(element).strip():
            anchors_by_offset.setdefault(element.get("offset"), get_text(element))

    links, texts, image_texts = {}, {}, {}
    for element in list_elements("a", "area"):
        target = "href" in element.attrib and normalize_url(encode_query(element.get("href"), codec), base_url)
        if not target or target == page_url:
            continue
        flags = set(element.get("rel", "").lower().split()) & {"nofollow", "ugc", "sponsored"}
        if is_nofollow:
            flags.add("nofollow")
        is_area = get_local_name(element) == "area"
        images = [element] if is_area else [child for child in element.iter() if get_local_name(child) == "img"]
        image_texts.setdefault(target, []).extend(image.get("alt", "") for image in images)
        texts.setdefault(target, []).append("" if is_area else anchors_by_offset.get(element.get("offset"), ""))
        anchor = next(filter(str.strip, texts[target] + image_texts[target]), "")
        _, first_flags = links.get(target, (anchor, flags))
        links[target] = (anchor, (flags | first_flags) - ({"nofollow"} - (flags & first_flags)))
    return "live", links


def read_expected_pages(path):
    """Yield (URL, fetch time, kind or redirect target, links) for each page change in path."""
    data = path.read_bytes()
    # warcio needs gzip members that match records, and a terminator after each record.
    data = gzip.decompress(data) if data.startswith(b"\x1f\x8b") else data
    data = re.sub(rb"(?<=\n)(?=WARC/1\.0\r\nWARC-)", b"\r\n\r\n", data)
    for record in ArchiveIterator(io.BytesIO(data), no_record_parse=True):
        target_uri = record.rec_headers.get_header("WARC-Target-URI")
        page_url = target_uri and normalize_url(target_uri)
        if record.rec_type not in ("response", "revisit") or not page_url:
            continue
        record.http_headers = StatusAndHeadersParser([], verify=False).parse(record.raw_stream)
        page = (page_url, datetime.fromisoformat(record.rec_headers.get_header("WARC-Date")))
        status, location = record.http_headers.get_statuscode(), record.http_headers.get_header("Location")
        content_type = record.http_headers.get_header("Content-Type", "")
        kind, links = None, {}
        if status in ("301", "302", "303", "307", "308") and location:
            kind = normalize_url(location, page_url)
        elif status in ("200", "203") and "html" in content_type:
            # The revisit of a page has no body to compare.
            kind, links = extract_page(record, page_url) if record.rec_type == "response" else (None, {})
        elif status in ("404", "410") or status in ("200", "203") and not SUBRESOURCE_PATTERN.search(content_type):
            kind = "deleted"
        if kind not in (None, page_url):
            yield *page, kind, links


def read_actual_pages(dump_command, path):
    process = subprocess.run([dump_command, path], capture_output=True, check=False)
    if process.returncode > 1:
        sys.exit(process.stderr.decode())
    for line in process.stdout.splitlines():
        page = json.loads(line)
        kind = "live" if "links" in page else page.get("redirect_to", "deleted")
        links = {link["url"]: (link["anchor"], set(link["rel"])) for link in page.get("links", [])}
        yield page["url"], datetime.fromisoformat(page["fetched_at"]), kind, links


def is_same_anchor(expected, actual):
    """Compare without whitespace, which the reference does not insert between blocks."""
    is_cut = len(actual.encode()) > MAX_ANCHOR_BYTES - 4
    expected, actual = "".join(expected.split()), "".join(actual.split())
    return expected.startswith(actual) if is_cut else expected == actual


def list_differences(expected_pages, actual_pages):
    if [page[:3] for page in expected_pages] != [page[:3] for page in actual_pages]:
        yield f"pages differ: {set(page[:3] for page in expected_pages) ^ set(page[:3] for page in actual_pages)}"
        return
    for (page_url, _, _, expected_links), (*_, actual_links) in zip(expected_pages, actual_pages):
        for target in sorted(expected_links.keys() | actual_links.keys()):
            expected, actual = expected_links.get(target), actual_links.get(target)
            if not expected or not actual or expected[1] != actual[1] or not is_same_anchor(expected[0], actual[0]):
                yield f"{page_url} -> {target}: expected {expected!r:.200}, actual {actual!r:.200}"


def main():
    argument_parser = argparse.ArgumentParser(description=__doc__)
    argument_parser.add_argument("corpus_directory", type=Path)
    paths = sorted(argument_parser.parse_args().corpus_directory.glob("*.warc*"))
    # WAT files hold no HTML to parse.
    paths = [path for path in paths if path.name not in DAMAGED_FILE_NAMES and not re.search(r"\bwat\b", path.name)]
    if not paths:
        argument_parser.error("corpus_directory holds no *.warc* file")
    page_count = link_count = difference_count = 0
    with tempfile.TemporaryDirectory() as build_directory:
        dump_command = Path(build_directory) / "dump"
        subprocess.run(["go", "build", "-o", dump_command, "./test/linkcheck/dump"], cwd=REPOSITORY_ROOT, check=True)
        for path in paths:
            expected_pages = list(read_expected_pages(path))
            page_count += len(expected_pages)
            link_count += sum(len(page[3]) for page in expected_pages)
            for difference in list_differences(expected_pages, list(read_actual_pages(dump_command, path))):
                difference_count += 1
                print(f"{path.name}: {difference}")
    print(f"{len(paths)} files, {page_count} page changes, {link_count} links, {difference_count} differences")
    return 1 if difference_count else 0


if __name__ == "__main__":
    sys.exit(main())
