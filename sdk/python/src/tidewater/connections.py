"""The connections to a gateway: its address, its token, and the choice of a proxy."""

import re
from collections.abc import Generator
from ipaddress import ip_address
from urllib.parse import unquote

import httpx


def _is_local(host: str) -> bool:
    try:
        address = ip_address(host.removeprefix("::ffff:"))
    except ValueError:
        return host.rstrip(".").rpartition(".")[2] == "localhost"
    return address.is_loopback or address.is_unspecified


class _Token(httpx.Auth):
    """A token from a URL. One with a percent sign may have been encoded, or pasted as it is."""

    def __init__(self, user: str, written: str) -> None:
        self._user = unquote(user)
        self._readings = list(dict.fromkeys([unquote(written), written]))

    def auth_flow(self, request: httpx.Request) -> Generator[httpx.Request, httpx.Response, None]:
        for token in self._readings:
            response = yield next(httpx.BasicAuth(self._user, token).auth_flow(request))
            if response.status_code != httpx.codes.UNAUTHORIZED:
                self._readings = sorted(self._readings, key=token.__ne__)
                return


def connection_pool(url: str) -> httpx.Client:
    """A token may have any character that a URL reserves, so it ends at the last `@`."""
    auth = None
    if parts := re.fullmatch(r"(\w+://)([^:/]*):(.*)@(.*)", url):
        url, auth = parts[1] + parts[4], _Token(parts[2], parts[3])
    # A compressed answer could grow past any bound before we saw it.
    headers = {"Accept-Encoding": "identity"}
    # Threads that wait for one ledger must not hold the connections that others need.
    limits = httpx.Limits(max_connections=None, max_keepalive_connections=20)
    # Given a transport, httpx ignores the environment's proxies, which cannot reach this machine.
    direct = httpx.HTTPTransport(limits=limits) if _is_local(httpx.URL(url).host) else None
    return httpx.Client(base_url=url, auth=auth, headers=headers, limits=limits, transport=direct)
