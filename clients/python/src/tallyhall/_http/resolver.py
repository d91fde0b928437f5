"""Name look-ups that outlive the attempt that began them, so that a slow one only delays."""

import asyncio
import socket
from contextlib import suppress
from functools import partial
from ipaddress import ip_address

# Long enough for the attempt after the one that gave up to find the result.
_KEEP_SECONDS = 10.0


class Resolver:
    """For one event loop. Each name has at most one look-up under way."""

    def __init__(self) -> None:
        self._look_ups: dict[tuple[str, int], asyncio.Future[list[str]]] = {}

    async def addresses(self, host: str, port: int) -> list[str]:
        with suppress(ValueError):
            return [str(ip_address(host))]
        if (look_up := self._look_ups.get((host, port))) is None:
            look_up = asyncio.get_running_loop().run_in_executor(None, _look_up, host, port)
            look_up.add_done_callback(partial(self._finished, (host, port)))
            self._look_ups[host, port] = look_up
        return await asyncio.shield(look_up)

    def _finished(self, name: tuple[str, int], look_up: asyncio.Future[list[str]]) -> None:
        if look_up.cancelled() or look_up.exception():
            del self._look_ups[name]
        else:
            look_up.get_loop().call_later(_KEEP_SECONDS, self._look_ups.pop, name)


def _look_up(host: str, port: int) -> list[str]:
    found = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    return [str(address[0]) for *_, address in found]
