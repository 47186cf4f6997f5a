"""httpx transports that speak HTTP/1.1 to the proxy.

Each request has a connection of its own, so there is no pool for forked processes or event loops to share.
"""

import contextlib
import random
import re
import socket
import time
from collections.abc import AsyncIterator, Iterator

import anyio
import anyio.to_thread
import httptools
import httpx

from . import _media
from ._errors import Error
from ._proxy import Proxy, has_room

_READ_SIZE = 1 << 16
_HEADER = re.compile(rb"[-!#$%&'*+.^_`|~0-9A-Za-z]+: [^\0\r\n]*")
# A request goes whole and at once, with its length.
_FRAMING = (b"content-length", b"transfer-encoding", b"expect")


class _Received:
    """What the parser has found of a response. Each has a length or a last chunk, so one that is cut is never whole."""

    def __init__(self) -> None:
        self.headers: list[tuple[bytes, bytes]] = []
        self.body: list[bytes] = []
        self.has_head = self.is_whole = False

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers.append((name, value))

    def on_headers_complete(self) -> None:
        self.has_head = True

    def on_body(self, body: bytes) -> None:
        self.body.append(body)

    def on_message_complete(self) -> None:
        self.is_whole = True

    def take_body(self) -> bytes:
        body, self.body = b"".join(self.body), []
        return body


class _Exchange:
    """One request and its response, without the waiting that the two transports do differently."""

    def __init__(self, connection: socket.socket, request: httpx.Request) -> None:
        self._socket = connection
        self._request = request
        self._closed = False
        self._received = _Received()
        self._parser = httptools.HttpResponseParser(self._received)
        timeouts: dict[str, float | None] = request.extensions.get("timeout", {})
        self._read_timeout, self._write_timeout = timeouts.get("read"), timeouts.get("write")

    def _encode(self) -> bytes:
        request = self._request
        headers = [name + b": " + value for name, value in request.headers.raw if name.lower() not in _FRAMING]
        if not (request.method.isalpha() and all(map(_HEADER.fullmatch, headers))):
            raise Error("rejected", "the request's headers are not valid HTTP")
        start = b"%s %s HTTP/1.1" % (request.method.encode(), request.url.raw_path)
        return b"\r\n".join([start, *headers, b"Content-Length: %d" % len(request.content), b"", request.content])

    def _parse(self, data: bytes) -> None:
        if not data:
            raise EOFError("the Go client closed the connection")
        self._parser.feed_data(data)

    def _response(self, body: httpx.SyncByteStream | httpx.AsyncByteStream) -> httpx.Response:
        self._received.is_whole |= self._request.method == "HEAD"
        return httpx.Response(self._parser.get_status_code(), headers=self._received.headers, stream=body)

    @contextlib.contextmanager
    def _writing(self) -> Iterator[None]:
        try:
            yield
        except TimeoutError as e:
            raise httpx.WriteTimeout("the Go client did not take the request in time") from e
        except ConnectionError:
            pass  # The proxy refuses too large a request before its end. Reading shows that, or that it died.

    @contextlib.contextmanager
    def _reading(self) -> Iterator[None]:
        try:
            yield
        except TimeoutError as e:
            raise httpx.ReadTimeout("no answer came in time") from e
        except (OSError, EOFError, httptools.HttpParserError) as e:
            if self._closed:
                raise Error("canceled", "the response was closed before the answer's end") from e
            raise Error("interrupted", "the answer broke off, so do not rely on it") from e


class _SyncExchange(_Exchange, httpx.SyncByteStream):
    def start(self) -> httpx.Response:
        with self._writing():
            self._socket.settimeout(self._write_timeout)
            self._socket.sendall(self._encode(), socket.MSG_NOSIGNAL)
        self._socket.settimeout(self._read_timeout)
        while not self._received.has_head:
            self._read()
        return self._response(self)

    def _read(self) -> None:
        with self._reading():
            self._parse(self._socket.recv(_READ_SIZE))

    def __iter__(self) -> Iterator[bytes]:
        with self._socket:
            yield self._received.take_body()
            while not self._received.is_whole:
                self._read()
                yield self._received.take_body()

    def close(self) -> None:
        self._closed = True
        # Closing alone would neither wake another thread that is reading, nor end the connection before that read does.
        with self._socket, contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RD)


class _AsyncExchange(_Exchange, httpx.AsyncByteStream):
    async def start(self) -> httpx.Response:
        self._socket.setblocking(False)
        with self._writing():
            await self._send(memoryview(self._encode()))
        while not self._received.has_head:
            await self._read()
        return self._response(self)

    async def _send(self, data: memoryview) -> None:
        while data:
            try:
                data = data[self._socket.send(data, socket.MSG_NOSIGNAL) :]
            except BlockingIOError:
                with anyio.fail_after(self._write_timeout):
                    await anyio.wait_writable(self._socket)

    async def _receive(self) -> bytes:
        # Waiting comes first, so that other tasks run even while an answer arrives without a pause.
        while True:
            if self._socket.fileno() >= 0:
                with anyio.fail_after(self._read_timeout), contextlib.suppress(anyio.ClosedResourceError):
                    await anyio.wait_readable(self._socket)
            with contextlib.suppress(BlockingIOError):
                return self._socket.recv(_READ_SIZE)

    async def _read(self) -> None:
        with self._reading():
            self._parse(await self._receive())

    async def __aiter__(self) -> AsyncIterator[bytes]:
        with self._socket:
            yield self._received.take_body()
            while not self._received.is_whole:
                await self._read()
                yield self._received.take_body()

    async def aclose(self) -> None:
        self._closed = True
        if self._socket.fileno() >= 0:
            anyio.notify_closing(self._socket)
        self._socket.close()


def _pauses_until_room(request: httpx.Request) -> Iterator[float]:
    """Yield seconds to sleep, within the request's pool timeout. Threads, event loops and forks can all poll alike."""
    patience: float | None = request.extensions.get("timeout", {}).get("pool")
    began = time.monotonic()
    while not has_room():
        waited = time.monotonic() - began
        if patience is not None and waited >= patience:
            raise httpx.PoolTimeout("too many of this process's questions are open")
        yield random.uniform(0.01, min(0.05 + waited, 1.0))


class Transport(httpx.BaseTransport):
    def __init__(self, proxy: Proxy) -> None:
        self._proxy = proxy

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        request.read()
        if _media.may_hold_media(request):
            if isinstance(converted := _media.convert(request), httpx.Response):
                return converted
            request = converted
        # A request with no body, as for prepare or details, asks no node, and must not wait for those that do.
        for pause in _pauses_until_room(request) if request.read() else ():
            time.sleep(pause)
        connection = self._proxy.connect()
        try:
            return _SyncExchange(connection, request).start()
        except BaseException:
            connection.close()
            raise


class AsyncTransport(httpx.AsyncBaseTransport):
    def __init__(self, proxy: Proxy) -> None:
        self._proxy = proxy

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        await request.aread()
        if _media.may_hold_media(request):
            if isinstance(converted := await anyio.to_thread.run_sync(_media.convert, request), httpx.Response):
                return converted
            request = converted
        for pause in _pauses_until_room(request) if await request.aread() else ():
            await anyio.sleep(pause)
        connection = self._proxy.connect_at_once() or await anyio.to_thread.run_sync(self._proxy.connect)
        try:
            return await _AsyncExchange(connection, request).start()
        except BaseException:
            connection.close()
            raise
