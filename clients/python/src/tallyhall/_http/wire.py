"""HTTP/1.1 for the clients' own connections, which take a fraction of the CPU of httpx's."""

from collections.abc import Callable
from functools import lru_cache

import h11
import httpx

from tallyhall._batching.batch import Batch

# Below the 60 s after which common load balancers drop an idle connection.
MAX_IDLE_SECONDS = 30.0
_END = h11.EndOfMessage()


class Endpoint:
    """One node's address, and what all requests to it have in common."""

    def __init__(self, url: str, headers: dict[str, str]) -> None:
        parts = httpx.URL(url)
        self.has_tls = parts.scheme == "https"
        self.host = parts.raw_host.decode()
        self.port = parts.port or (443 if self.has_tls else 80)
        self.prefix = parts.raw_path.rstrip(b"/").decode()
        self.headers = {"Host": parts.netloc.decode(), **headers}


# h11 checks each head that is made, and a caller's requests are much alike.
@lru_cache(maxsize=256)
def _head(
    endpoint: Endpoint, method: str, path: str, length: int, *headers: tuple[str, str]
) -> h11.Request:
    fields = endpoint.headers | dict(headers) | {"Content-Length": str(length)}
    return h11.Request(method=method, target=endpoint.prefix + path, headers=[*fields.items()])


class Wire:
    """What is said on one connection, an exchange at a time. It does no I/O."""

    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        self._http = h11.Connection(h11.CLIENT)

    def is_reusable(self) -> bool:
        return self._http.our_state is h11.IDLE

    def request(self, batch: Batch) -> bytes:
        length, headers = len(batch.content), batch.headers.items()
        head = _head(self.endpoint, batch.method, batch.path, length, *headers)
        parts = (head, h11.Data(data=batch.content), _END)
        return b"".join([self._http.send(part) or b"" for part in parts])

    def read(self, data: bytes, batch: Batch, received: Callable[[bytes], None]) -> bool:
        """True once the response is whole. No data is the end of the stream."""
        http = self._http
        http.receive_data(data)
        while (event := http.next_event()) is not h11.NEED_DATA:
            if type(event) is h11.Data:
                received(event.data)
            elif type(event) is h11.Response:
                headers = {name.decode(): text.decode("latin-1") for name, text in event.headers}
                batch.begin(event.status_code, headers)
            elif type(event) is h11.EndOfMessage:
                if http.our_state is http.their_state is h11.DONE and not http.trailing_data[0]:
                    http.start_next_cycle()
                return True
            elif type(event) is not h11.InformationalResponse:
                raise h11.RemoteProtocolError(f"unexpected {event!r}")
        return False
