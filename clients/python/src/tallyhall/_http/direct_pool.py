"""Keep-alive connections on asyncio and h11, which take a third of the CPU of httpx's own."""

import asyncio
import ssl
import time
from collections.abc import Callable
from contextlib import suppress

import h11
import httpx

from tallyhall._batching.batch import Batch
from tallyhall._http.resolver import Resolver

# Below the 60 s after which common load balancers drop an idle connection.
_MAX_IDLE_SECONDS = 30.0


class DirectPool:
    """The most recently used connection goes first. The windows bound how many are open."""

    def __init__(self, urls: list[str], headers: dict[str, str], tls: ssl.SSLContext) -> None:
        self._urls = {url: httpx.URL(url) for url in urls}
        self._headers = list(headers.items())
        self._tls = tls
        self._resolver = Resolver()
        self._idle: dict[str, list[_Connection]] = {url: [] for url in urls}
        self._last_silent: dict[httpx.URL, str] = {}
        self._closed = False

    async def exchange(self, batch: Batch, received: Callable[[bytes], None]) -> None:
        url, idle = self._urls[batch.node], self._idle[batch.node]
        request = h11.Request(
            method=batch.method,
            target=url.raw_path.rstrip(b"/") + batch.path.encode(),
            headers=[
                ("Host", url.netloc.decode()),
                ("Content-Length", str(len(batch.content))),
                *self._headers,
                *batch.headers.items(),
            ],
        )
        connection = None
        try:
            async with asyncio.timeout(batch.timeout):
                connection = _reuse(idle) or await self._connect(url)
                await connection.exchange(request, batch, received)
        except OSError as error:
            # What silenced one connection has probably silenced the idle ones too.
            while idle and isinstance(error, TimeoutError):
                idle.pop().close()
            if connection is None:
                raise httpx.ConnectError(repr(error)) from error
            raise
        finally:
            if connection and connection.is_reusable() and not self._closed:
                idle.append(connection)
            elif connection:
                connection.close()

    async def aclose(self) -> None:
        self._closed = True
        for idle in self._idle.values():
            while idle:
                idle.pop().close()
        # The loop closes the sockets in its next turn.
        await asyncio.sleep(0)

    async def _connect(self, url: httpx.URL) -> "_Connection":
        tls = self._tls if url.scheme == "https" else None
        host = url.raw_host.decode()
        port = url.port or (443 if tls else 80)

        async def connect(address: str) -> _Connection:
            try:
                _, connection = await asyncio.get_running_loop().create_connection(
                    _Connection, address, port, ssl=tls, server_hostname=host if tls else None
                )
            except asyncio.CancelledError:
                self._last_silent[url] = address
                raise
            return connection

        addresses = list(dict.fromkeys(await self._resolver.addresses(host, port)))
        # A silent address takes a request's whole time, so the next request begins after it.
        silent = self._last_silent.get(url, "")
        first = addresses.index(silent) + 1 if silent in addresses else 0
        *others, last = addresses[first:] + addresses[:first]
        for address in others:
            with suppress(OSError):
                return await connect(address)
        return await connect(last)


def _reuse(idle: list["_Connection"]) -> "_Connection | None":
    while idle:
        connection = idle.pop()
        if connection.is_reusable():
            return connection
        connection.close()
    return None


class _Connection(asyncio.Protocol):
    def __init__(self) -> None:
        self._http = h11.Connection(h11.CLIENT)
        self._transport: asyncio.Transport
        self._exchange: tuple[Batch, Callable[[bytes], None], asyncio.Future[None]] | None = None
        self._idle_since = time.monotonic()

    def is_reusable(self) -> bool:
        return (
            self._http.our_state is h11.IDLE
            and not self._transport.is_closing()
            and time.monotonic() - self._idle_since < _MAX_IDLE_SECONDS
        )

    def exchange(
        self, request: h11.Request, batch: Batch, received: Callable[[bytes], None]
    ) -> asyncio.Future[None]:
        done = asyncio.get_running_loop().create_future()
        self._exchange = (batch, received, done)
        parts = (request, h11.Data(data=batch.content), h11.EndOfMessage())
        self._transport.write(b"".join(self._http.send(part) or b"" for part in parts))
        return done

    def close(self) -> None:
        self._exchange = None
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport  # type: ignore[assignment]

    def connection_lost(self, error: Exception | None) -> None:
        if error is None:
            # The end of the stream ends a body that has no stated length.
            self.data_received(b"")
        self._end(error or ConnectionError("the connection was closed"))

    def data_received(self, data: bytes) -> None:
        if self._exchange is None:
            self.close()
            return
        batch, received, _ = self._exchange
        try:
            self._http.receive_data(data)
            while (event := self._http.next_event()) is not h11.NEED_DATA:
                if type(event) is h11.Data:
                    received(event.data)
                elif type(event) is h11.Response:
                    headers = dict(event.headers)
                    content_type = headers.get(b"content-type", b"").decode("latin-1")
                    epoch = headers.get(b"tallyhall-epoch", b"").decode("latin-1")
                    batch.begin(event.status_code, content_type, epoch)
                elif type(event) is h11.EndOfMessage:
                    self._end(None)
                    return
                elif type(event) is not h11.InformationalResponse:
                    raise h11.RemoteProtocolError(f"unexpected {event!r}")
        except h11.RemoteProtocolError as error:
            self._end(error)

    def _end(self, error: Exception | None) -> None:
        if self._exchange is None:
            return
        (_, _, done), self._exchange = self._exchange, None
        http = self._http
        if http.our_state is http.their_state is h11.DONE and not http.trailing_data[0]:
            http.start_next_cycle()
            self._idle_since = time.monotonic()
        if done.done():
            return
        if error:
            done.set_exception(error)
        else:
            done.set_result(None)
