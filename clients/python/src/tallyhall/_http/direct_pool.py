"""Keep-alive connections on asyncio."""

import asyncio
import ssl
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import h11
import httpx

from tallyhall._batching.batch import Batch
from tallyhall._http.resolver import Resolver
from tallyhall._http.wire import MAX_IDLE_SECONDS, Endpoint, Wire


class DirectPool:
    """The most recently used connection goes first. The windows bound how many are open."""

    def __init__(self, endpoints: dict[str, Endpoint], tls: ssl.SSLContext) -> None:
        self._endpoints = endpoints
        self._tls = tls
        self._resolver = Resolver()
        self._idle: dict[str, list[_Connection]] = {url: [] for url in endpoints}
        self._last_silent: dict[Endpoint, str] = {}
        self._closed = False

    async def exchange(self, batch: Batch, received: Callable[[bytes], None]) -> None:
        endpoint, idle = self._endpoints[batch.node], self._idle[batch.node]
        connection = None
        try:
            async with asyncio.timeout(batch.timeout):
                connection = _reuse(idle) or await self._connect(endpoint)
                await connection.exchange(batch, received)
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

    async def _connect(self, endpoint: Endpoint) -> "_Connection":
        tls = self._tls if endpoint.has_tls else None
        host, port = endpoint.host, endpoint.port

        async def connect(address: str) -> _Connection:
            try:
                _, connection = await asyncio.get_running_loop().create_connection(
                    partial(_Connection, endpoint),
                    address,
                    port,
                    ssl=tls,
                    server_hostname=host if tls else None,
                )
            except asyncio.CancelledError:
                self._last_silent[endpoint] = address
                raise
            return connection

        addresses = list(dict.fromkeys(await self._resolver.addresses(host, port)))
        # A silent address takes a request's whole time, so the next request begins after it.
        silent = self._last_silent.get(endpoint, "")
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
    def __init__(self, endpoint: Endpoint) -> None:
        self._wire = Wire(endpoint)
        self._transport: asyncio.Transport
        self._exchange: tuple[Batch, Callable[[bytes], None], asyncio.Future[None]] | None = None
        self._idle_since = time.monotonic()

    def is_reusable(self) -> bool:
        return (
            self._wire.is_reusable()
            and not self._transport.is_closing()
            and time.monotonic() - self._idle_since < MAX_IDLE_SECONDS
        )

    def exchange(self, batch: Batch, received: Callable[[bytes], None]) -> asyncio.Future[None]:
        done = asyncio.get_running_loop().create_future()
        self._exchange = (batch, received, done)
        self._transport.write(self._wire.request(batch))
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
            if self._wire.read(data, batch, received):
                self._end(None)
        except h11.RemoteProtocolError as error:
            self._end(error)

    def _end(self, error: Exception | None) -> None:
        if self._exchange is None:
            return
        (_, _, done), self._exchange = self._exchange, None
        self._idle_since = time.monotonic()
        if done.done():
            return
        if error:
            done.set_exception(error)
        else:
            done.set_result(None)
