"""A proxy answers in the gateway's place."""

import time
from collections.abc import Iterator
from contextlib import closing
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

import pytest

from tidewater.gateway import LATE_S, PAUSE_S, Gateway, NotYet

Answers = list[tuple[int, str, str]]
"""Each has a status, a `Retry-After` and a body."""


@pytest.fixture
def answers() -> Answers:
    return []


@pytest.fixture
def pauses(monkeypatch: pytest.MonkeyPatch) -> list[float]:
    pauses: list[float] = []
    monkeypatch.setattr(time, "sleep", pauses.append)
    return pauses


@pytest.fixture
def gateway(answers: Answers) -> Iterator[Gateway]:
    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status, retry_after, body = answers.pop(0)
            self.send_response(status)
            self.send_header("Retry-After", retry_after)
            self.end_headers()
            self.wfile.write(body.encode())

    with HTTPServer(("127.0.0.1", 0), Proxy) as server:
        Thread(target=server.serve_forever, args=[0.02]).start()
        with closing(Gateway(f"http://127.0.0.1:{server.server_port}", 7200)) as gateway:
            yield gateway
        server.shutdown()


def test_whatever_a_proxy_answers_the_request_is_repeated(
    gateway: Gateway, answers: Answers, pauses: list[float]
) -> None:
    answers += [(429, "", "<html>"), (403, "soon", '{"message": "no"}'), (500, "-1", "")]
    answers += [(200, "", "Down for maintenance"), (200, "", '{"height": 1}')]
    assert gateway.ask("/") == {"height": 1}
    assert pauses == [PAUSE_S] * 4


def test_retry_after_is_obeyed_within_the_patience(
    gateway: Gateway, answers: Answers, pauses: list[float]
) -> None:
    in_an_hour = formatdate(time.time() + 3600, usegmt=True)
    answers += [(429, "7", ""), (503, "2", '{"type": "/problems/unavailable"}')]
    answers += [(503, in_an_hour, ""), (429, "9" * 400, ""), (200, "", "{}"), (429, "5", "")]
    gateway.ask("/")
    assert list(gateway.events("/")) == []
    assert pauses == pytest.approx([7, 2, 3600, 7200, 5], rel=0.1)


def test_not_yet_does_not_outlast_a_gateway_that_has_fallen_silent() -> None:
    class NotYetOnce(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(404)
            self.end_headers()
            self.wfile.write(b'{"type": "/problems/not-yet"}')

    with HTTPServer(("127.0.0.1", 0), NotYetOnce) as server:
        Thread(target=server.handle_request, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        with closing(Gateway(url, LATE_S + 5)) as gateway, pytest.raises(TimeoutError) as raised:
            gateway.ask("/")
    assert not isinstance(raised.value, NotYet)
