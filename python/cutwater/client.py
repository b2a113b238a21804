"""Ingest, queries, exports and the change feed."""

import itertools
import json
import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, Literal, Self, Unpack

from cutwater import types
from cutwater.ingest import ingest_lines
from cutwater.transport import Backoff, CutwaterError, Transport, split_requests

DEFAULT_ENDPOINT = "http://127.0.0.1:7400"
PAGE_SIZE = 1000
MAX_LOOKUP_URL_COUNT = 1000
MAX_LOOKUP_URL_LENGTH = 64 << 10


class Client:
    """A client of one gateway or load balancer, which threads and forked processes may share.

    The first three arguments default to CUTWATER_ENDPOINT, CUTWATER_TOKEN and CUTWATER_CA_FILE. A call
    retries failovers and backpressure for retry_timeout_seconds, and then raises CutwaterError.
    A page in parts also waits while the uploads of other threads progress, and its timeout
    restarts, up to 4 times per error code, if its upload fails after progress.
    """

    def __init__(self, endpoint: str | None = None, *, token: str | None = None, ca_file: str | None = None, retry_timeout_seconds: float = 60) -> None:
        self._transport = Transport(
            endpoint or os.environ.get("CUTWATER_ENDPOINT") or DEFAULT_ENDPOINT,
            token or os.environ.get("CUTWATER_TOKEN"),
            ca_file or os.environ.get("CUTWATER_CA_FILE"),
            retry_timeout_seconds,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._transport.pool.clear()

    def ingest_changes(self, changes: Iterable[Mapping[str, object]]) -> types.IngestResult:
        """Commit changes, in the input format. Raise RejectedRecordsError if any is invalid."""
        return ingest_lines(self._transport, [json.dumps(change).encode() + b"\n" for change in changes])

    def wait_until_indexed(self, through: str | None = None) -> types.Snapshot:
        """Return once queries show all that was committed before the call, or up to the token through."""
        if through is None:
            # Without a token, each attempt would wait for a later timestamp. This lookup reads no shard.
            through = self._transport.fetch_json("POST", "lookup", {"fresh": True}, b'{"urls":["-"],"views":["count"]}')["snapshot"]
        return self._transport.fetch_json("POST", "wait", {"through": through})

    def get_count(self, url: str, **options: Unpack[types.ReadOptions]) -> int:
        return self._transport.fetch_json("GET", "count", {"url": url, **options})["count"]

    def get_features(self, url: str, *, consolidate: bool = False, **options: Unpack[types.ReadOptions]) -> types.Features:
        return self._transport.fetch_json("GET", "features", {"url": url, "consolidate": consolidate, **options})

    def get_domain(self, name: str, **options: Unpack[types.ReadOptions]) -> types.Domain:
        return self._transport.fetch_json("GET", "domain", {"name": name, **options})

    def look_up_urls(
        self, urls: Sequence[str], views: Sequence[str] = ("count",), *, follow_redirects: bool = False, **options: Unpack[types.ReadOptions]
    ) -> list[types.LookupResult]:
        """Return views of any number of urls, in their order and at one snapshot."""
        results: list[types.LookupResult] = []
        if not urls:
            return results
        # The start of a URL that is far too long gets the same error. Its fragment would be removed anyway.
        urls = [url if len(url) <= MAX_LOOKUP_URL_LENGTH else url.partition("#")[0][:MAX_LOOKUP_URL_LENGTH] for url in urls]
        for indexes in split_requests([len(json.dumps(url)) for url in urls], MAX_LOOKUP_URL_COUNT):
            body = {"urls": urls[indexes.start : indexes.stop], "views": views, "follow_redirects": follow_redirects}
            response = self._transport.fetch_json("POST", "lookup", options, json.dumps(body).encode())
            results += response["results"]
            options = {"snapshot": response["snapshot"]}
        return results

    def list_top(
        self,
        kind: Literal["urls", "domains", "clusters"],
        *,
        limit: int = 100,
        domain: str | None = None,
        state: Literal["absent", "gone"] | None = None,
        **options: Unpack[types.ReadOptions],
    ) -> list[Any]:
        """Return rows of the type LinkFeatures, Domain or Cluster, greatest first."""
        return self._transport.fetch_json("GET", f"top/{kind}", {"limit": limit, "domain": domain, "state": state, **options})["results"]

    def iterate_inlinks(
        self, url: str, *, external: bool = False, source_domain: str | None = None, per_domain: int | None = None, **options: Unpack[types.ReadOptions]
    ) -> Iterator[types.Inlink]:
        parameters = {"url": url, "external": external, "source_domain": source_domain, "per_domain": per_domain, **options}
        return self._iterate_pages("inlinks", "inlinks", parameters)

    def iterate_duplicates(self, url: str, **options: Unpack[types.ReadOptions]) -> Iterator[str]:
        return self._iterate_pages("duplicates", "members", {"url": url, **options})

    def iterate_referrers(self, domain: str, **options: Unpack[types.ReadOptions]) -> Iterator[types.DomainLink]:
        return self._iterate_pages("referrers", "referrers", {"domain": domain, **options})

    def _iterate_pages(self, path: str, field_name: str, parameters: Mapping[str, object]) -> Iterator[Any]:
        cursor = None
        while True:
            page = self._transport.fetch_json("GET", path, {**parameters, "limit": PAGE_SIZE, "cursor": cursor})
            yield from page[field_name]
            if not (cursor := page.get("next_cursor")):
                return

    def export_view(self, view: str, snapshot: str) -> Iterator[Any]:
        """Yield the rows of an export file, such as "link_features". A failure after the first row is not retried."""
        backoff, row_count = Backoff(self._transport.retry_timeout_seconds), 0
        while True:
            try:
                for row in self._transport.stream_lines(f"export/{view}.jsonl", {"snapshot": snapshot, "row_count": True}):
                    if "row_count" in row:
                        return
                    row_count += 1
                    yield row
            except CutwaterError as error:
                if row_count:
                    raise
                backoff.wait_or_raise(error)

    def _change_feed(self, path: str, parameters: Mapping[str, object]) -> Any:
        """Send a request with a call timestamp, so that a delayed copy of it undoes no later call."""
        while True:
            call_timestamp = self._transport.fetch_json("GET", "feeds", {})["call_timestamp"]
            try:
                return self._transport.fetch_json("POST", path, parameters, headers={"Cutwater-Call-Timestamp": call_timestamp})
            except CutwaterError as error:
                if error.code != "superseded":
                    raise

    def create_feed(self, name: str, max_lag: str | None = None) -> types.Feed:
        """Create a named feed at a new checkpoint. An existing one keeps its own."""
        return self._change_feed("feeds/create", {"name": name, "max_lag": max_lag})

    def acknowledge_feed(self, name: str, checkpoint: str) -> types.Feed:
        return self._change_feed("feeds/ack", {"name": name, "checkpoint": checkpoint})

    def delete_feed(self, name: str) -> None:
        self._change_feed("feeds/delete", {"name": name})

    def watch_changes(self, since: str, views: Sequence[str] = (), *, until: str | None = None, **options: Unpack[types.FeedOptions]) -> Iterator[types.Event]:
        """Yield each line of the change feed after the checkpoint since exactly once, also across lost connections.

        Each batch ends with a "checkpoint" event. With until, a token or "now", there is only one batch.
        """
        backoff = Backoff(self._transport.retry_timeout_seconds)
        # A request for the same bounds repeats an interrupted batch line by line.
        batch_until, batch_line_count = None, 0
        while True:
            request_until = batch_until or until
            lines = self._transport.stream_lines("changes", {"since": since, "until": request_until, "views": ",".join(views) or None, **options})
            try:
                for event in itertools.islice(itertools.dropwhile(lambda line: line["type"] != "begin", lines), batch_line_count, None):
                    backoff.reset_delay()
                    batch_line_count += 1
                    if event["type"] == "begin":
                        batch_until = event["until"]
                    elif event["type"] == "checkpoint":
                        since, batch_until, batch_line_count = event["checkpoint"], None, 0
                    yield event
                    if request_until and not batch_until:
                        break
                if until:
                    return
            except CutwaterError as error:
                backoff.wait_or_raise(error)
