"""Keep a tantivy index of anchor texts and link features current, and search it. See docs/guides/search-engine.md."""

import argparse
import json
import math
import time
from collections.abc import Iterator
from pathlib import Path

import tantivy
from cutwater import Client, CutwaterError
from cutwater.types import LinkFeatures

VIEW = "link_features"
# No URL has this key. Its document holds the checkpoint, so that one commit stores both.
CHECKPOINT_KEY = "checkpoint"
# The features of any URL come with a snapshot.
PROBE_URL = "https://example.com/"
MIN_BATCH_INTERVAL_SECONDS = 1


def open_index(directory: Path) -> tantivy.Index:
    builder = tantivy.SchemaBuilder()
    builder.add_text_field("key", tokenizer_name="raw")
    builder.add_text_field("anchor")
    builder.add_unsigned_field("referring_domains", fast=True)
    builder.add_bytes_field("payload", stored=True)
    directory.mkdir(parents=True, exist_ok=True)
    return tantivy.Index(builder.build(), path=str(directory))


def build_document(key: str, payload: object) -> tantivy.Document:
    document = tantivy.Document()
    document.add_text("key", key)
    document.add_bytes("payload", json.dumps(payload).encode())
    return document


def upsert_features(writer: tantivy.IndexWriter, features: LinkFeatures) -> None:
    writer.delete_documents_by_term("key", features["target"])
    if features["external_inlinks"] or features["referring_domains"]:
        document = build_document(features["target"], {name: value for name, value in features.items() if name != "type"})
        document.add_unsigned("referring_domains", features["referring_domains"])
        for anchor in features["anchors"]:
            document.add_text("anchor", anchor["text"])
        writer.add_document(document)


def commit_checkpoint(writer: tantivy.IndexWriter, checkpoint: str) -> None:
    writer.delete_documents_by_term("key", CHECKPOINT_KEY)
    writer.add_document(build_document(CHECKPOINT_KEY, checkpoint))
    writer.commit()


def find_payloads(index: tantivy.Index, query: tantivy.Query, limit: int) -> Iterator[bytes]:
    """Yield those of the matching documents with the most referring domains."""
    index.reload()
    searcher = index.searcher()
    for _, address in searcher.search(query, limit, order_by_field="referring_domains").hits:
        yield searcher.doc(address)["payload"][0]


def read_checkpoint(index: tantivy.Index) -> str | None:
    return json.loads(next(find_payloads(index, tantivy.Query.term_query(index.schema, "key", CHECKPOINT_KEY), 1), b"null"))


def follow_feed(client: Client, index: tantivy.Index, feed_name: str) -> None:
    # The writer locks the directory, so no other consumer commits after the checkpoint is read.
    writer = index.writer(num_threads=1)
    # A kill during a commit leaves files whose names the next commit may choose again.
    writer.garbage_collect_files()
    checkpoint = read_checkpoint(index)
    if checkpoint is None:
        client.create_feed(feed_name)
        # The client retries this query until the ranking views are complete, which they may not be at the feed's checkpoint.
        checkpoint = client.get_features(PROBE_URL, fresh=True)["snapshot"]
        client.acknowledge_feed(feed_name, checkpoint)
        for row in client.export_view(VIEW, checkpoint):
            upsert_features(writer, row)
        commit_checkpoint(writer, checkpoint)
    while True:
        # Each request has one batch, so a slow consumer gets larger batches instead of a queue of them.
        next_request_time = time.monotonic() + MIN_BATCH_INTERVAL_SECONDS
        for event in client.watch_changes(checkpoint, [VIEW], until="now"):
            if event["type"] == "features":
                upsert_features(writer, event)
            elif event["type"] == "checkpoint":
                checkpoint = event["checkpoint"]
        commit_checkpoint(writer, checkpoint)
        client.acknowledge_feed(feed_name, checkpoint)
        time.sleep(max(0, next_request_time - time.monotonic()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index_directory", type=Path)
    parser.add_argument("query", nargs="?", help="print the ten best URLs for these anchor words, instead of following the feed")
    parser.add_argument("--feed", default="search", help="name of the feed")
    arguments = parser.parse_args()
    index = open_index(arguments.index_directory)
    try:
        if arguments.query is None:
            follow_feed(Client(retry_timeout_seconds=math.inf), index, arguments.feed)
        else:
            for payload in find_payloads(index, index.parse_query(arguments.query, ["anchor"]), 10):
                print(payload.decode())
    except (CutwaterError, ValueError) as error:
        parser.exit(1, f"{error}\n")


if __name__ == "__main__":
    main()
