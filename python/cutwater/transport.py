"""HTTP requests, their errors and their retries."""

import collections
import contextlib
import functools
import io
import json
import math
import os
import random
import ssl
import time
import uuid
from collections.abc import Iterator, Mapping, Sequence
from typing import Any
from urllib.parse import urlencode

import urllib3

RETRYABLE_STATUSES = (408, 429, 502, 503, 504)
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
# The responses to a request with one part of a body. The second comes from a gateway that lacks the earlier parts.
STATUS_PART_STORED, STATUS_PART_MISDIRECTED = 202, 416
# These bound the attempts to reach the gateway that has the earlier parts, and those of them that the proxy answers.
MAX_PART_ATTEMPTS, MAX_PART_FAILURES = 64, 8
# For each error code, this many uploads of a call that fail after progress start its retry timeout again.
MAX_TIMEOUT_RESTARTS = 4
CRC32C_POLYNOMIAL = 0x82F63B78
MIN_RETRY_DELAY_SECONDS, MAX_RETRY_DELAY_SECONDS = 0.1, 2.0


class CutwaterError(Exception):
    """code is an error code of the API, "unreachable", "tls_error", or "http_error" for the response of a proxy."""

    def __init__(self, code: str, message: str, status: int | None = None, is_shard_outage: bool = False) -> None:
        super().__init__(f"{code}: {message}")
        self.code, self.message, self.status = code, message, status
        self.is_retryable = is_shard_outage or code in RETRYABLE_CODES or status in RETRYABLE_STATUSES
        # The Retry-After header of the response, or 0.
        self.retry_after_seconds = 0.0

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
        if not error.is_retryable or (remaining_seconds := self._deadline - time.monotonic()) <= 0:
            raise error
        time.sleep(min(error.retry_after_seconds, remaining_seconds) + self._delay_seconds * random.uniform(0.5, 1))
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


@functools.cache
def build_crc32c_table() -> list[int]:
    table = list(range(256))
    for _ in range(8):
        table = [value >> 1 ^ (CRC32C_POLYNOMIAL if value & 1 else 0) for value in table]
    return table


def compute_crc32c(content: bytes) -> int:
    table, checksum = build_crc32c_table(), 0xFFFFFFFF
    for byte in content:
        checksum = table[checksum & 0xFF ^ byte] ^ checksum >> 8
    return checksum ^ 0xFFFFFFFF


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
        # When a gateway last stored a part for any call, by time.monotonic.
        self._last_part_time = -math.inf
        # The process ID, start time and body length of each upload that waits after a 429.
        self._waiting_uploads: list[tuple[int, float, int]] = []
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
                if response.status != 200 and not (response.status == STATUS_PART_STORED and "Cutwater-Upload-Part" in headers):
                    failure = parse_error(response.read(), response.status)
                    failure.retry_after_seconds = urllib3.Retry().get_retry_after(response) or 0.0
                    raise failure
                yield response
        except (urllib3.exceptions.HTTPError, json.JSONDecodeError) as error:
            is_untrusted = any(isinstance(argument, ssl.SSLCertVerificationError) for argument in error.args)
            raise CutwaterError("tls_error" if is_untrusted else "unreachable", f"{self._endpoint}/v1/{path}: {error}") from error

    def _send_part(self, method: str, path: str, parameters: Mapping[str, object], part: bytes, headers: Mapping[str, str]) -> Any:
        """Return the JSON response to the last part, and None for any other. Repeat part until it reaches the gateway that has the earlier ones."""
        failure_count = 0
        for _ in range(MAX_PART_ATTEMPTS):
            try:
                with self._open_response(method, path, parameters, part, headers) as response:
                    if response.status != STATUS_PART_STORED:
                        return json.loads(response.read())
                    self._last_part_time = time.monotonic()
                    return None
            except CutwaterError as error:
                if error.code == "http_error" and error.is_retryable and failure_count < MAX_PART_FAILURES:
                    failure_count += 1
                elif error.status != STATUS_PART_MISDIRECTED:
                    raise
        raise CutwaterError("unreachable", f"none of {MAX_PART_ATTEMPTS} requests reached the gateway that has the earlier parts of the body")

    def _has_recent_part(self, max_age_seconds: float) -> bool:
        return time.monotonic() - self._last_part_time < max_age_seconds

    def _wait_for_larger_uploads(self, body_length: int) -> None:
        """Leave the free capacity of the gateway to earlier, larger uploads of this process that got 429.

        Call it only before a call's first part: afterward, those uploads may be waiting for the capacity that the call has reserved.
        """
        start_time = time.monotonic()
        # Without progress, those reach their timeout first, unless their request hangs.
        timeout_seconds = self.retry_timeout_seconds + 2 * MAX_RETRY_DELAY_SECONDS
        while self._has_recent_part(timeout_seconds) and any(
            process_id == os.getpid() and other_start_time <= start_time and other_length > body_length
            for process_id, other_start_time, other_length in self._waiting_uploads.copy()
        ):
            time.sleep(MIN_RETRY_DELAY_SECONDS)

    def _send_first_part(self, method: str, path: str, parameters: Mapping[str, object], part: bytes, headers: Mapping[str, str]) -> Any:
        """Wait while the uploads of other calls occupy the capacity of the gateway, and progress."""
        upload, is_waiting = (os.getpid(), time.monotonic(), int(headers["Cutwater-Upload-Length"])), False
        try:
            while True:
                try:
                    return self._send_part(method, path, parameters, part, headers)
                except CutwaterError as error:
                    if error.status != 429 or not self._has_recent_part(self.retry_timeout_seconds):
                        raise
                if not is_waiting:
                    self._waiting_uploads.append(upload)
                    is_waiting = True
                time.sleep(MAX_RETRY_DELAY_SECONDS * random.uniform(0.5, 1))
        finally:
            if is_waiting:
                self._waiting_uploads.remove(upload)

    def _send_parts(
        self, method: str, path: str, parameters: Mapping[str, object], body: bytes, headers: Mapping[str, str], sender_id: str, checksum: int
    ) -> Any:
        """Send body in several requests, by the protocol of internal/api/transfer. The gateway discards an earlier upload of sender_id."""
        upload_id = f"{sender_id}.{uuid.uuid4().hex}"
        for offset in range(0, len(body), MAX_REQUEST_BYTES):
            part_headers = {**headers, "Cutwater-Upload-Length": str(len(body)), "Cutwater-Upload-Part": f"{upload_id} {offset} {checksum:x}"}
            send_part = self._send_part if offset else self._send_first_part
            if (result := send_part(method, path, parameters, body[offset : offset + MAX_REQUEST_BYTES], part_headers)) is not None:
                return result
        raise CutwaterError("unreachable", f"the gateway expects another part after all {len(body)} bytes of the body")

    def fetch_json(self, method: str, path: str, parameters: Mapping[str, object], body: bytes | None = None, headers: Mapping[str, str] | None = None) -> Any:
        """Send a request that is safe to repeat, with retries. A body that a proxy may have rejected as too large is sent in parts."""
        backoff, parameters = Backoff(self.retry_timeout_seconds), {"timeout": SERVER_TIMEOUT, **parameters}
        sender_id, uses_parts, requires_parts = uuid.uuid4().hex, False, False
        checksum: int | None = None
        restart_counts: collections.Counter[str] = collections.Counter()
        while True:
            attempt_start_time = time.monotonic()
            try:
                if body and uses_parts:
                    if checksum is None:
                        checksum = compute_crc32c(body)  # It holds the GIL, and so delays the uploads of other threads.
                        self._wait_for_larger_uploads(len(body))
                    return self._send_parts(method, path, parameters, body, headers or {}, sender_id, checksum)
                with self._open_response(method, path, parameters, body, headers) as response:
                    return json.loads(response.read())
            except CutwaterError as error:
                has_progressed = uses_parts and self._last_part_time > attempt_start_time
                has_capacity_wait_expired = error.status == 429 and not self._has_recent_part(self.retry_timeout_seconds)
                if has_progressed and not has_capacity_wait_expired and restart_counts[error.code] < MAX_TIMEOUT_RESTARTS:
                    # A gateway stored parts during this attempt, which may have taken longer than the timeout.
                    restart_counts[error.code] += 1
                    backoff.reset_delay()
                if uses_parts and not requires_parts and error.status == 429:
                    # A gateway has less capacity for parts than for whole bodies, and there may be no proxy.
                    uses_parts = False
                    continue
                if not uses_parts and len(body or b"") > MAX_REQUEST_BYTES:
                    if (error.code, error.status) == ("http_error", 413):
                        uses_parts = requires_parts = True
                        continue
                    # If a proxy closes a TLS connection before the whole body is written, its 413 is never read.
                    is_connect_error = isinstance(error.__cause__, urllib3.exceptions.NewConnectionError | urllib3.exceptions.ConnectTimeoutError)
                    uses_parts = error.code == "unreachable" and not is_connect_error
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
