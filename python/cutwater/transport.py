"""HTTP requests, their errors and their retries."""

import contextlib
import io
import json
import os
import random
import ssl
import time
from collections.abc import Iterator, Mapping, Sequence
from typing import Any
from urllib.parse import urlencode

import urllib3

RETRYABLE_STATUSES = (429, 502, 503, 504)
RETRYABLE_CODES = ("overloaded", "unavailable", "timeout", "unreachable")
# Half of nginx's default limit on a request line.
MAX_INLINE_QUERY_LENGTH = 4096
# Half of nginx's default limit on a body.
MAX_REQUEST_BYTES = 512 << 10
# A gateway's own timeout, whose error names the cause, expires before that of the socket.
SERVER_TIMEOUT = "30s"
SOCKET_TIMEOUT = urllib3.Timeout(connect=10, read=90)
# The timeout of a socket applies to one write, so an upload of small parts may take any time while it progresses.
UPLOAD_PART_BYTES = 16 << 10
MIN_RETRY_DELAY_SECONDS, MAX_RETRY_DELAY_SECONDS = 0.1, 2.0


class CutwaterError(Exception):
    """code is an error code of the API, "unreachable", "tls_error", or "http_error" for the response of a proxy."""

    def __init__(self, code: str, message: str, status: int | None = None, is_shard_outage: bool = False) -> None:
        super().__init__(f"{code}: {message}")
        self.code, self.message, self.status = code, message, status
        self.is_retryable = is_shard_outage or code in RETRYABLE_CODES or status in RETRYABLE_STATUSES

    def __reduce__(self) -> tuple[Any, ...]:
        """A process pool pickles the error of a task."""
        return type(self), (self.code, self.message, self.status), vars(self)


class Backoff:
    """The delays between consecutive failed attempts."""

    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self.reset_delay()

    def reset_delay(self) -> None:
        self._deadline: float | None = None
        self._delay_seconds = MIN_RETRY_DELAY_SECONDS

    def wait_or_raise(self, error: CutwaterError) -> None:
        """Raise error if it is permanent, or if the timeout has passed since the first failure."""
        self._deadline = self._deadline or time.monotonic() + self._timeout_seconds
        if not error.is_retryable or time.monotonic() >= self._deadline:
            raise error
        time.sleep(self._delay_seconds * random.uniform(0.5, 1))
        self._delay_seconds = min(2 * self._delay_seconds, MAX_RETRY_DELAY_SECONDS)


def split_requests(item_sizes: Sequence[int], max_item_count: int) -> Iterator[range]:
    """Yield the indexes of the items of each request, and at least one range. An item above MAX_REQUEST_BYTES is alone."""
    start_index, byte_count = 0, 0
    for index, size in enumerate(item_sizes):
        if index > start_index and (byte_count + size > MAX_REQUEST_BYTES or index - start_index >= max_item_count):
            yield range(start_index, index)
            start_index, byte_count = index, 0
        byte_count += size
    yield range(start_index, len(item_sizes))


def parse_error(body: bytes, status: int) -> CutwaterError:
    try:
        error = json.loads(body)["error"]
        blocked_rows = error.get("blocked_rows", [])
        return CutwaterError(error["code"], error["message"], status, bool(blocked_rows) and not any(row.get("quarantined") for row in blocked_rows))
    except (ValueError, KeyError, TypeError, AttributeError):
        return CutwaterError("http_error", f"HTTP status {status} with the body {body[:200]!r}", status)


class Transport:
    def __init__(self, endpoint: str, token: str | None, ca_file: str | None, retry_timeout_seconds: float) -> None:
        if not endpoint.startswith("https://" if token else ("http://", "https://")):
            raise ValueError(f"endpoint is {endpoint!r}, expected https://HOST or, without a token, http://HOST")
        self.retry_timeout_seconds = retry_timeout_seconds
        if ca_file and endpoint.startswith("https://"):
            try:
                ssl.create_default_context(cafile=ca_file)
            except OSError as error:
                raise ValueError(f"ca_file is {ca_file!r}, expected a file of PEM certificates: {error}") from error
        self._ca_file = ca_file
        self._pools_by_process_id: dict[int, urllib3.PoolManager] = {}
        self._endpoint = endpoint.rstrip("/")
        self._headers = {"Authorization": f"Bearer {token.strip()}"} if token else {}

    @property
    def pool(self) -> urllib3.PoolManager:
        """The connections of this process. A forked one would read the responses of its parent from theirs."""
        process_id = os.getpid()
        if (pool := self._pools_by_process_id.get(process_id)) is None:
            pool = urllib3.PoolManager(ca_certs=self._ca_file, timeout=SOCKET_TIMEOUT, retries=False, maxsize=32)
            self._pools_by_process_id = {process_id: pool}
        return pool

    @contextlib.contextmanager
    def _open_response(
        self, method: str, path: str, parameters: Mapping[str, object], body: bytes | None, extra_headers: Mapping[str, str] | None = None
    ) -> Iterator[urllib3.BaseHTTPResponse]:
        values = {name: str(value).lower() if isinstance(value, bool) else value for name, value in parameters.items() if value is not None}
        query = urlencode(values, errors="surrogateescape")
        headers = {**self._headers, **(extra_headers or {})}
        if body is None and len(query) > MAX_INLINE_QUERY_LENGTH:
            method, headers, body, query = "POST", headers | {"Cutwater-Query-Method": method}, query.encode(), ""
        parts = None
        if body is not None:
            headers = headers | {"Content-Length": str(len(body))}
            parts = (body[offset : offset + UPLOAD_PART_BYTES] for offset in range(0, len(body), UPLOAD_PART_BYTES))
        try:
            with self.pool.request(method, f"{self._endpoint}/v1/{path}?{query}", body=parts, headers=headers, preload_content=False) as response:
                if response.status != 200:
                    raise parse_error(response.read(), response.status)
                yield response
        except (urllib3.exceptions.HTTPError, json.JSONDecodeError) as error:
            is_untrusted = any(isinstance(argument, ssl.SSLCertVerificationError) for argument in error.args)
            raise CutwaterError("tls_error" if is_untrusted else "unreachable", f"{self._endpoint}/v1/{path}: {error}") from error

    def fetch_json(self, method: str, path: str, parameters: Mapping[str, object], body: bytes | None = None, headers: Mapping[str, str] | None = None) -> Any:
        """Send a request that is safe to repeat, with retries."""
        backoff = Backoff(self.retry_timeout_seconds)
        while True:
            try:
                with self._open_response(method, path, {"timeout": SERVER_TIMEOUT, **parameters}, body, headers) as response:
                    return json.loads(response.read())
            except CutwaterError as error:
                backoff.wait_or_raise(error)

    def stream_lines(self, path: str, parameters: Mapping[str, object]) -> Iterator[Any]:
        """Yield the objects of a JSON Lines response, without retries. The caller stops at the last one, so the end is an error."""
        with self._open_response("GET", path, parameters, None) as response:
            remainder = b""
            while chunk := response.read1(16 * io.DEFAULT_BUFFER_SIZE):
                *lines, remainder = (remainder + chunk).split(b"\n")
                for line in lines:
                    value = json.loads(line)
                    if "error" in value:
                        raise parse_error(line, response.status)
                    yield value
        raise CutwaterError("unreachable", f"the response of /v1/{path} ended before its last line")
