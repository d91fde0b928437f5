"""A blocking thread's connection to the nodes, for one exchange at a time."""

import socket
import ssl
import time
from collections.abc import Callable
from typing import Protocol

import httpx

from tallyhall._batching.batch import Batch
from tallyhall._http.httpx_request import httpx_request
from tallyhall._http.wire import Endpoint, Wire

_READ_BYTES = 1 << 16


class Line(Protocol):
    def exchange(self, batch: Batch, received: Callable[[bytes], None]) -> None:
        """Sends the batch, calls its `begin`, and passes on each piece of the response's body."""

    def close(self) -> None: ...


class DirectLine:
    def __init__(self, endpoints: dict[str, Endpoint], tls: ssl.SSLContext) -> None:
        self._endpoints, self._tls = endpoints, tls
        self._socket: socket.socket | None = None
        self._wire: Wire

    def exchange(self, batch: Batch, received: Callable[[bytes], None]) -> None:
        endpoint = self._endpoints[batch.node]
        try:
            if not (self._socket and self._wire.endpoint is endpoint and _is_quiet(self._socket)):
                self.close()
                self._wire = Wire(endpoint)
                self._socket = self._connect(endpoint, batch)
            self._socket.settimeout(batch.timeout)
            self._socket.sendall(self._wire.request(batch))
            while not self._wire.read(self._socket.recv(_READ_BYTES), batch, received):
                _check_time(batch)
        except BaseException:
            # The wire may look idle even so, as after a failed handshake.
            self.close()
            raise
        if not self._wire.is_reusable():
            self.close()

    def close(self) -> None:
        if self._socket:
            self._socket.close()
            self._socket = None

    def _connect(self, endpoint: Endpoint, batch: Batch) -> socket.socket:
        try:
            self._socket = socket.create_connection((endpoint.host, endpoint.port), batch.timeout)
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if endpoint.has_tls:
                self._socket = self._tls.wrap_socket(self._socket, server_hostname=endpoint.host)
            _check_time(batch)
        except OSError as error:
            raise httpx.ConnectError(repr(error)) from error
        return self._socket


def _is_quiet(idle: socket.socket) -> bool:
    """False if the other end has hung up, or has sent what nobody asked for."""
    idle.settimeout(0)
    try:
        idle.recv(1)
    except OSError as error:
        return isinstance(error, (BlockingIOError, ssl.SSLWantReadError))
    return False


def _check_time(batch: Batch) -> None:
    """A socket's timeout bounds each read, but not their sum, nor a name's look-up."""
    if time.monotonic() >= batch.deadline:
        raise TimeoutError("the call has run out of time")


class HttpxLine:
    """For what only httpx can do: a custom transport, or a proxy."""

    def __init__(self, client: httpx.Client, *, shares_transport: bool) -> None:
        self._client, self._shares_transport = client, shares_transport

    def exchange(self, batch: Batch, received: Callable[[bytes], None]) -> None:
        def trace(step: str, _: object) -> None:
            if step.endswith("headers.started"):
                _check_time(batch)

        with self._client.stream(**httpx_request(batch), extensions={"trace": trace}) as response:
            batch.begin(response.status_code, response.headers)
            for data in response.iter_bytes():
                received(data)
                _check_time(batch)

    def close(self) -> None:
        if not self._shares_transport:
            self._client.close()
