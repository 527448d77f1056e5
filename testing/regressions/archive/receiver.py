"""A webhook's receiver, which books as docs/building/statements.md says."""

import base64
import json
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from fixture import Network


def add_webhook(net: Network, port: int, archive: str = "archive/1") -> None:
    """Restarts an archive with a webhook to this port."""
    secret, config = net.host / "keys/hook.secret", net.config(archive)
    secret.touch(0o600)
    secret.write_text(f"whsec_{base64.b64encode(os.urandom(32)).decode()}")
    table = "[[webhook]]\nname = 'all'\nsecret = 'keys/hook.secret'\n"
    url = f"url = 'http://127.0.0.1:{port}'\n"
    net.stop(archive)
    config.write_text(f"{config.read_text()}{table}{url}")
    net.start(archive)


class Receiver:
    """Gets the credits of an archive, which it restarts."""

    def __init__(self, net: Network, archive: str = "archive/1") -> None:
        # The type, reference, id and time of each event that it has taken, with repeats.
        self.events: list[tuple[str, str, str, str]] = []
        self.refusals, self.is_refusing = 0, False
        # By the id of its event, the era that each recovery has begun.
        self.recoveries: dict[str, int] = {}
        # Each event that it has taken, as it was posted.
        self.bodies: list[bytes] = []
        # The gaps that it was told. It takes no such event unless a script expects one.
        self.gaps: list[dict[str, object]] = []
        self.expects_gaps = False
        self._entries: dict[str, str] = {}
        self._withdrawals: set[str] = set()
        take = self._take

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                self.send_response(204 if take(self.headers["webhook-id"], body) else 503)
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        add_webhook(net, server.server_port, archive)

    def booked(self) -> list[str]:
        """The references of the entries that stand, in the order of their booking."""
        return list(self._entries.values())

    def told(self, kind: str) -> list[str]:
        """The references in the events of this type, without repeats."""
        return list(dict.fromkeys(it[1] for it in self.events if it[0] == kind))

    def _take(self, event_id: str, body: bytes) -> bool:
        if self.is_refusing:
            self.refusals += 1
            return False
        self.bodies.append(body)
        event = json.loads(body)
        if event["type"] == "credits.missed":
            self.gaps += event["data"]["gaps"]
            return self.expects_gaps
        if event["type"] == "ledger.recovered":
            self.recoveries[event_id] = event["data"]["era"]
            return True
        reference = bytes.fromhex(event["data"]["body"]["data"]).decode()
        if event["type"] == "credit":
            self._entries.setdefault(event_id, reference)
        elif event_id not in self._withdrawals:
            self._withdrawals.add(event_id)
            self._entries.pop(event["data"]["credit_id"], None)
        self.events.append((event["type"], reference, event_id, event["timestamp"]))
        return True
