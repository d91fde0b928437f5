"""Which nodes the environment puts behind a proxy. httpx would fail on parts that no node needs."""

from collections.abc import Iterable
from contextlib import suppress
from ipaddress import ip_address, ip_network
from urllib.parse import urlsplit
from urllib.request import getproxies, proxy_bypass


def proxies_for(urls: Iterable[str]) -> dict[str, str]:
    """By each such node's origin."""
    settings, proxies = getproxies(), {}
    for node in map(urlsplit, urls):
        address = node.netloc.rpartition("@")[2]
        origin, proxy = f"{node.scheme}://{address}", settings.get(node.scheme, settings.get("all"))
        exempt = [entry.strip() for entry in settings.get("no", "").split(",")]
        if proxy and not (proxy_bypass(address) or _is_among(origin, exempt)):
            proxies[origin] = proxy if "://" in proxy else f"http://{proxy}"
    return proxies


def _is_among(origin: str, entries: list[str]) -> bool:
    """The standard library knows neither ranges of addresses nor URLs."""
    node = urlsplit(origin)
    for entry in entries:
        with suppress(ValueError):
            if ip_address(str(node.hostname)) in ip_network(entry, strict=False):
                return True
    return bool({"*", origin, f"{node.scheme}://{node.hostname}"} & {*entries})
