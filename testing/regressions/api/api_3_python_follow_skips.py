# test: a_lying_gateway_cannot_make_follow_skip_payments
#   bug: api-3
"""After a fork, a lying gateway makes Python's `follow` pass over delivered payments with no
error.

The gateway that lies is a proxy before the real one. It breaks off the stream during the recovery,
and drops `era` and `adopted` from the query. It forges nothing. `--control` leaves out the lie: the
proxy passes the query on unchanged.
"""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from common import _OPENER, CONTROL, Net, contextlib, re, until, verdict
from fixture import Disks
from tidewater import Client, reported_genesis

with Net() as net:
    net.open(2)
    london = Disks(net.root, 0)
    is_away = threading.Event()

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            if is_away.is_set():
                return self.send_error(502)
            path = self.path if CONTROL else re.sub(r"&(era|adopted)=\d+", "", self.path)
            with contextlib.suppress(OSError), _OPENER.open(net.url + path, timeout=2) as answer:
                self.send_response(200)
                self.end_headers()
                while (line := answer.readline()) and not is_away.is_set():
                    self.wfile.write(line)

        def log_message(self, *_):
            pass

    proxy = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    client, seen, errors = (
        Client(f"http://127.0.0.1:{proxy.server_port}", reported_genesis(net.url)),
        [],
        [],
    )

    def read():
        try:
            seen.extend(str(it.message) for it in client.follow("london", "frankfurt"))
        except Exception as error:
            errors.append(repr(error))

    threading.Thread(target=read, daemon=True).start()
    net.pay("london/1", "frankfurt/1")
    london.snapshot()
    for _ in range(12):
        net.pay("london/1", "frankfurt/1")
    assert until(lambda: len(seen) == 13), (seen, errors)
    is_away.set()
    london.fork()
    london.be_adopted(1)
    paid = [net.pay("london/2", "frankfurt/7", "100")["message"] for _ in range(14)]
    is_away.clear()
    assert until(lambda: errors or paid[-1] in seen)
    until(lambda: errors, 5)
    missed = [it for it in paid if it not in seen[13:]]
    print("delivered:", paid, "\n`follow` gave:", seen, "\nerrors:", errors)
    verdict(
        errors or not missed,
        f"`follow` went on into the new era, and left out {missed} without an error",
    )
