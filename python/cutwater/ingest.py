"""An ingest of any size, as requests that a proxy with default limits accepts."""

import collections
from collections.abc import Sequence
from typing import Any

from cutwater import types
from cutwater.transport import Backoff, CutwaterError, Transport, split_requests

# The gateway's limit on a JSON line.
MAX_LINE_BYTES = 56 << 20


class RejectedRecordsError(CutwaterError):
    """Some changes were invalid. The others are committed."""

    def __init__(self, result: types.IngestResult) -> None:
        first = result["rejections"][0]
        super().__init__("rejected", f"{result['rejected']} invalid changes, first number {first['line']}: {first['cause']}")
        self.result = result

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.result,)


def merge_results(results: Sequence[Any]) -> types.IngestResult:
    merged = max(results, key=lambda result: int(result["commit_timestamp"].split(".")[0])).copy()
    for name in ("committed", "unchanged", "skipped", "rejected", "dropped_links"):
        merged[name] = sum(result[name] for result in results)
    for name in ("skipped_by_reason", "rejected_by_reason"):
        merged[name] = dict(sum((collections.Counter(result[name]) for result in results), collections.Counter()))
    merged["rejections"] = [rejection for result in results for rejection in result["rejections"]]
    return merged


def send_lines(transport: Transport, lines: Sequence[bytes]) -> types.IngestResult:
    results = []
    for indexes in split_requests([len(line) for line in lines], len(lines)):
        # The gateway would count the upload against a timeout. It reports an unavailable shard by itself.
        result = transport.fetch_json("POST", "ingest", {"timeout": None}, b"".join(lines[indexes.start : indexes.stop]))
        for rejection in result["rejections"]:
            rejection["line"] += indexes.start
        results.append(result)
    for result in results[:-1]:
        if result["committed"]:
            transport.fetch_json("POST", "check-ingest", {"checkpoint": result["commit_timestamp"]})
    return merge_results(results)


def ingest_lines(transport: Transport, lines: Sequence[bytes]) -> types.IngestResult:
    """Commit lines. All are sent again if the cluster may have lost those of an earlier request."""
    # The start of a line that is too long is rejected too, and is within the gateway's limit on a body in parts.
    lines = [line if len(line) <= MAX_LINE_BYTES + 2 else line[: MAX_LINE_BYTES + 1] + b"\n" for line in lines]
    backoff = Backoff(transport.retry_timeout_seconds)
    while True:
        try:
            result = send_lines(transport, lines)
        except CutwaterError as error:
            error.is_retryable = error.code == "snapshot_too_old"
            backoff.wait_or_raise(error)
            continue
        if result["rejected"]:
            raise RejectedRecordsError(result)
        return result
