"""A proxy between london's chain and the programs that read its chain file from now on."""

import json
import re
import threading
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from chain import DIRECT


def intercept(net, chain, passes):
    """Calls `passes(body)` before each request, and hangs up unless it returns true.

    It may also return an HTTP status, or a reply, which is then given in the chain's place.
    """

    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if not (verdict := passes(body)):
                return
            status, kind = 200, {"Content-Type": "application/json"}
            if type(verdict) is int:
                status, reply = verdict, b"refused"
            elif isinstance(verdict, dict):
                reply = json.dumps(verdict).encode()
            else:
                reply = DIRECT.open(urllib.request.Request(chain.shown["rpc"], body, kind)).read()
            self.send_response(status)
            self.send_header("Content-Length", len(reply))
            self.end_headers()
            self.wfile.write(reply)

        def log_message(self, *_):
            pass

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

        def handle_error(self, *_):
            """A caller may hang up at any time."""

    server = Server(("127.0.0.1", 0), Proxy)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    for file in (it for it in net.dir.rglob("evm-0.toml") if it.exists()):
        line = f'rpc = "http://127.0.0.1:{server.server_port}"'
        file.write_text(re.sub(r'rpc = ".*"', line, file.read_text()))
